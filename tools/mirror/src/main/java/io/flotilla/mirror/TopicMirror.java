package io.flotilla.mirror;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Gives the target the topics, partitions and settings of the source. Confined to one thread. */
final class TopicMirror {
  private static final int MAX_TOPICS_PER_REQUEST = 200;

  private final SourceCluster source;
  private final ClusterClient target;
  private final Set<String> selectedNames;
  private final ProblemLog problems;
  private volatile List<MirroredPartition> partitions = List.of();
  private boolean started;
  private boolean fenced;

  TopicMirror(
      SourceCluster source, ClusterClient target, Set<String> selectedNames, ProblemLog problems) {
    this.source = source;
    this.target = target;
    this.selectedNames = selectedNames;
    this.problems = problems;
  }

  /** Thread-safe. */
  List<MirroredPartition> listPartitions() {
    return partitions;
  }

  /** Returns whether all topics that this mirror has followed are promoted. */
  boolean isFenced() {
    return fenced;
  }

  /** Returns whether the target has all topics and partitions of {@code sourceTopics} now. */
  boolean mirrorTopics(Map<String, SourceTopic> sourceTopics)
      throws IOException, InterruptedException {
    Map<String, Topic> targetTopics = readTargetTopics();
    List<SourceTopic> followed = selectTopics(sourceTopics, targetTopics);
    if (fenced) {
      return true;
    }
    if (!started) {
      target.refreshRoutes();
      started = true;
    }
    Map<String, TopicConfiguration> configurations = readConfigurations(followed);
    if (createTopics(followed, targetTopics, configurations)) {
      targetTopics = readTargetTopics();
      followed = selectTopics(sourceTopics, targetTopics);
    }
    if (changeTopics(followed, targetTopics, configurations)) {
      target.refreshRoutes();
      targetTopics = readTargetTopics();
      followed = selectTopics(sourceTopics, targetTopics);
    }
    return updatePartitions(followed, targetTopics);
  }

  private Map<String, Topic> readTargetTopics() throws IOException, InterruptedException {
    return target.readCatalog().topics().stream()
        .collect(Collectors.toMap(Topic::name, Function.identity()));
  }

  /** Returns the topics that are not promoted. Throws if one of them cannot be mirrored. */
  private List<SourceTopic> selectTopics(
      Map<String, SourceTopic> sourceTopics, Map<String, Topic> targetTopics) {
    reportDeletedTopics(sourceTopics, targetTopics);
    List<SourceTopic> followed = new ArrayList<>();
    int promotedCount = 0;
    boolean anyMirrored = false;
    for (SourceTopic sourceTopic : sourceTopics.values()) {
      Topic topic = targetTopics.get(sourceTopic.name());
      if (topic != null && topic.isPromoted()) {
        promotedCount++;
        problems.reportWarning(
            "topic '%s' is promoted, so its later records at the source are not mirrored"
                .formatted(topic.name()));
      } else {
        if (topic != null) {
          checkOrigin(sourceTopic, topic);
          anyMirrored = true;
        }
        followed.add(sourceTopic);
      }
    }
    // After a promotion of all topics, the former source's new ones stay out too.
    fenced = promotedCount > 0 && (selectedNames.isEmpty() ? !anyMirrored : followed.isEmpty());
    return fenced ? List.of() : followed;
  }

  private void reportDeletedTopics(
      Map<String, SourceTopic> sourceTopics, Map<String, Topic> targetTopics) {
    Set<String> missingNames = new TreeSet<>(selectedNames);
    partitions.forEach(partition -> missingNames.add(partition.getSourcePartition().topic()));
    missingNames.removeAll(sourceTopics.keySet());
    for (String name : missingNames) {
      if (!started) {
        throw new MirrorException(
            "the source has no topic '%s', or it is an internal one; check --topic"
                .formatted(name));
      }
      if (targetTopics.containsKey(name)) {
        problems.reportWarning(
            "topic '%s' was deleted at the source; its copy stays until it is deleted too"
                .formatted(name));
      }
    }
  }

  private static void checkOrigin(SourceTopic sourceTopic, Topic topic) {
    TopicImport state = topic.importState();
    if (state != null && state.importId().equals(sourceTopic.importId())) {
      return;
    }
    throw topic.isMirrored()
        ? MirrorException.createForDivergence(
            topic.name(),
            "topic '%s' was deleted and created again at the source, or was mirrored from another cluster"
                .formatted(topic.name()))
        : new MirrorException(
            "topic '%s' already exists in the target, and a mirror never overwrites one; delete it, or select other topics with --topic"
                .formatted(topic.name()));
  }

  private Map<String, TopicConfiguration> readConfigurations(List<SourceTopic> topics)
      throws IOException, InterruptedException {
    Map<String, TopicConfiguration> configurations = new HashMap<>();
    source
        .readConfigs(topics.stream().map(SourceTopic::name).toList())
        .forEach(
            (name, config) ->
                configurations.put(
                    name,
                    TopicConfiguration.convertConfig(
                        config,
                        error ->
                            problems.reportWarning(
                                "topic '%s' is mirrored without a setting: %s"
                                    .formatted(name, error)))));
    return configurations;
  }

  /** Returns whether there were any to create. */
  private boolean createTopics(
      List<SourceTopic> topics,
      Map<String, Topic> targetTopics,
      Map<String, TopicConfiguration> configurations)
      throws IOException, InterruptedException {
    List<TopicService.NewTopic> newTopics = new ArrayList<>();
    for (SourceTopic topic : topics) {
      TopicConfiguration configuration = configurations.get(topic.name());
      if (configuration != null && !targetTopics.containsKey(topic.name())) {
        newTopics.add(
            new TopicService.NewTopic(
                topic.name(),
                topic.partitionCount(),
                configuration.retention(),
                topic.importId(),
                configuration.settings()));
      }
    }
    return sendRequests(newTopics, BackupRequest.CreateTopics::new);
  }

  /** Returns whether there were any to change. */
  private boolean changeTopics(
      List<SourceTopic> topics,
      Map<String, Topic> targetTopics,
      Map<String, TopicConfiguration> configurations)
      throws IOException, InterruptedException {
    List<TopicChange> changes = new ArrayList<>();
    for (SourceTopic sourceTopic : topics) {
      Topic topic = targetTopics.get(sourceTopic.name());
      TopicConfiguration configuration = configurations.get(sourceTopic.name());
      if (topic != null
          && configuration != null
          && !(hasAllPartitions(topic, sourceTopic) && configuration.isAppliedTo(topic))) {
        changes.add(
            new TopicChange(
                topic.name(),
                topic.topicId(),
                new TopicChange.Mirror(
                    sourceTopic.partitionCount(), configuration.createChange(topic))));
      }
    }
    return sendRequests(changes, BackupRequest.MirrorTopics::new);
  }

  private static boolean hasAllPartitions(Topic topic, SourceTopic sourceTopic) {
    return topic.isMirrored() && topic.partitionIds().length >= sourceTopic.partitionCount();
  }

  private <T> boolean sendRequests(List<T> items, Function<List<T>, BackupRequest> createRequest)
      throws IOException, InterruptedException {
    for (List<T> window :
        items.stream().gather(Gatherers.windowFixed(MAX_TOPICS_PER_REQUEST)).toList()) {
      target.callAnyNode(createRequest.apply(window), BackupResponse.Completed.class);
    }
    return !items.isEmpty();
  }

  private boolean updatePartitions(List<SourceTopic> topics, Map<String, Topic> targetTopics) {
    Map<PartitionKey, MirroredPartition> previous =
        partitions.stream()
            .collect(Collectors.toMap(MirroredPartition::getTargetKey, Function.identity()));
    List<MirroredPartition> current = new ArrayList<>();
    boolean complete = true;
    for (SourceTopic sourceTopic : topics) {
      Topic topic = targetTopics.get(sourceTopic.name());
      if (topic == null || !hasAllPartitions(topic, sourceTopic)) {
        problems.recordProblem(
            "topic '%s' is still being deleted in the target".formatted(sourceTopic.name()));
        complete = false;
        continue;
      }
      for (int index = 0; index < sourceTopic.partitionCount(); index++) {
        MirroredPartition known = previous.get(new PartitionKey(topic.topicId(), index));
        current.add(known == null ? new MirroredPartition(sourceTopic, topic, index) : known);
        current.getLast().setCompacted(topic.isCompacted());
      }
    }
    partitions = List.copyOf(current);
    return complete;
  }
}
