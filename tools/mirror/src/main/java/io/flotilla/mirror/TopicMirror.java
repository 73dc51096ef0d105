package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Gives the target the topics, partitions and settings of the source. Confined to one thread. */
final class TopicMirror {
  private static final int MAX_TOPICS_PER_REQUEST = 200;
  private static final long NEW_PARTITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_MILLIS = 20;

  /**
   * The result of one pass over the topics.
   *
   * @param failuresByName why topics have no partitions here
   * @param complete whether the two cover all that the source had at {@code startNanos}
   * @param fenced whether all topics that this mirror has followed are promoted
   */
  record Round(
      long startNanos,
      List<MirroredPartition> partitions,
      Map<String, String> failuresByName,
      boolean complete,
      boolean fenced) {}

  private final SourceCluster source;
  private final ClusterClient target;
  private final Set<String> selectedNames;
  private final boolean once;
  private final ProblemLog problems;
  private final Set<String> foundNames = new HashSet<>();

  /** The IDs of the target's topics whose start offsets this run has set. */
  private final Set<UUID> createdTopicIds = new HashSet<>();

  private volatile Round latestRound =
      new Round(0, List.of(), Map.of(), /* complete= */ false, /* fenced= */ false);

  TopicMirror(
      SourceCluster source,
      ClusterClient target,
      Set<String> selectedNames,
      boolean once,
      ProblemLog problems) {
    this.source = source;
    this.target = target;
    this.selectedNames = selectedNames;
    this.once = once;
    this.problems = problems;
  }

  /** Thread-safe. */
  Round getLatestRound() {
    return latestRound;
  }

  Round mirrorTopics(SourceConnection connection) throws IOException, InterruptedException {
    SourceView view = source.readView(connection, selectedNames);
    latestRound.partitions().forEach(partition -> partition.updateLeader(view));
    if (!view.isComplete()) {
      problems.recordProblem(view.getIncompletenessCause());
    }
    Map<String, Topic> targetTopics = readTargetTopics();
    TopicSelection selection = selectTopics(connection, view, targetTopics);
    if (selection.isFenced(selectedNames.size())) {
      latestRound =
          new Round(
              view.getStartNanos(), List.of(), Map.of(), /* complete= */ true, /* fenced= */ true);
      return latestRound;
    }
    if (latestRound.partitions().isEmpty()) {
      target.refreshRoutes();
    }
    Map<String, TopicConfiguration> configurations =
        readConfigurations(connection, view, selection, targetTopics);
    if (createTopics(selection, targetTopics, configurations)) {
      targetTopics = readTargetTopics();
    }
    importStartOffsets(connection, view, selection, targetTopics);
    if (changeTopics(selection, targetTopics, configurations)) {
      target.refreshRoutes();
      targetTopics = readTargetTopics();
    }
    List<MirroredPartition> partitions =
        listPartitions(view, selection, targetTopics, configurations);
    selection.getFailuresByName().values().forEach(problems::reportWarning);
    latestRound =
        new Round(
            view.getStartNanos(),
            partitions,
            selection.getFailuresByName(),
            view.isComplete() && selection.getUnknownNames().isEmpty(),
            /* fenced= */ false);
    return latestRound;
  }

  private Map<String, Topic> readTargetTopics() throws IOException, InterruptedException {
    return target.readCatalog().topics().stream()
        .collect(Collectors.toMap(Topic::name, Function.identity()));
  }

  private TopicSelection selectTopics(
      SourceConnection connection, SourceView view, Map<String, Topic> targetTopics)
      throws IOException, InterruptedException {
    var selection = new TopicSelection(problems);
    Set<String> names = selectedNames.isEmpty() ? view.getTopicNames() : selectedNames;
    for (String name : names) {
      if (!selection.addTopic(name, view, targetTopics.get(name))) {
        reportMissingTopic(name, selection, targetTopics.containsKey(name));
      }
    }
    foundNames.addAll(view.getTopicNames());
    // A listing also omits the topics that the user may not describe.
    Set<String> unlistedNames =
        targetTopics.values().stream()
            .filter(topic -> selectedNames.isEmpty() && topic.isMirrored())
            .map(Topic::name)
            .filter(name -> !names.contains(name))
            .collect(Collectors.toSet());
    if (!unlistedNames.isEmpty()) {
      SourceView namedView = source.readView(connection, unlistedNames);
      for (String name : unlistedNames) {
        if (!selection.addTopic(name, namedView, targetTopics.get(name))) {
          reportMissingTopic(name, selection, /* hasCopy= */ true);
        }
      }
    }
    return selection;
  }

  private void reportMissingTopic(String name, TopicSelection selection, boolean hasCopy) {
    if (selectedNames.contains(name) && !foundNames.contains(name)) {
      var failure =
          new MirrorException(
              "the source has no topic '%s', or it is an internal one; check --topic"
                  .formatted(name));
      if (!hasCopy) {
        throw failure;
      }
      selection.addFailure(name, failure);
    } else if (hasCopy) {
      problems.reportWarning(
          "topic '%s' was deleted at the source; its copy stays until it is deleted too"
              .formatted(name));
    }
  }

  /**
   * An outdated setting can delete records of the copy, so a change needs the agreement of all
   * nodes. One node suffices to show a running mirror that nothing has changed.
   */
  private Map<String, TopicConfiguration> readConfigurations(
      SourceConnection connection,
      SourceView view,
      TopicSelection selection,
      Map<String, Topic> targetTopics)
      throws InterruptedException {
    var settings = new SourceSettings(connection, problems);
    List<SourceNode> nodes = view.listAnsweringBrokers();
    Set<String> names = new TreeSet<>();
    selection.listFollowedTopics().forEach(topic -> names.add(topic.name()));
    Map<String, TopicConfiguration> configurations = new HashMap<>();
    if (!once && nodes.size() > 1) {
      SourceNode node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
      configurations.putAll(settings.readConfigurations(names, List.of(node)).configurations());
      configurations
          .entrySet()
          .removeIf(entry -> !isApplied(entry.getValue(), targetTopics.get(entry.getKey())));
      names.removeAll(configurations.keySet());
    }
    SourceSettings.Result result = settings.readConfigurations(names, nodes);
    for (String name : names) {
      TopicConfiguration configuration = result.configurations().get(name);
      Topic topic = targetTopics.get(name);
      boolean confirmed = view.isComplete() && result.complete();
      if (configuration != null
          && (confirmed
              || topic == null
              || !topic.isMirrored()
              || configuration.isAppliedTo(topic))) {
        configurations.put(name, configuration);
      }
      if (configuration == null && result.deniedNames().contains(name)) {
        selection.addFailure(
            name,
            SourceCluster.createDenial(
                "read the settings of topic '%s'".formatted(name),
                Errors.TOPIC_AUTHORIZATION_FAILED.exception()));
      } else if (configuration == null) {
        selection.addUnknownTopic(
            name,
            "the nodes of the source do not report the settings of topic '%s', or disagree on them"
                .formatted(name));
      } else if (!confirmed) {
        selection.getUnknownNames().add(name);
      }
    }
    return configurations;
  }

  private static boolean isApplied(TopicConfiguration configuration, @Nullable Topic topic) {
    return topic != null && configuration.isAppliedTo(topic);
  }

  /** Returns whether there were any to create. */
  private boolean createTopics(
      TopicSelection selection,
      Map<String, Topic> targetTopics,
      Map<String, TopicConfiguration> configurations)
      throws IOException, InterruptedException {
    Map<String, TopicService.NewTopic> newTopics = new LinkedHashMap<>();
    for (SourceTopic topic : selection.listFollowedTopics()) {
      TopicConfiguration configuration = configurations.get(topic.name());
      if (configuration != null && !targetTopics.containsKey(topic.name())) {
        newTopics.put(
            topic.name(),
            new TopicService.NewTopic(
                topic.name(),
                topic.getPartitionCount(),
                configuration.retention(),
                topic.importId(),
                configuration.settings()));
      }
    }
    return sendRequests(newTopics, BackupRequest.CreateTopics::new, selection);
  }

  /**
   * A topic stays hidden until its partitions begin where the source's do. So a later start offset
   * of the source always means that records were missed, also if the copy has none yet.
   */
  private void importStartOffsets(
      SourceConnection connection,
      SourceView view,
      TopicSelection selection,
      Map<String, Topic> targetTopics)
      throws IOException, InterruptedException {
    List<MirroredPartition> partitions = new ArrayList<>();
    for (SourceTopic sourceTopic : selection.listFollowedTopics()) {
      Topic topic = findCopy(sourceTopic, targetTopics);
      if (topic != null && !topic.isPublished()) {
        createdTopicIds.add(topic.topicId());
        IntStream.range(0, topic.partitionIds().length)
            .forEach(index -> partitions.add(new MirroredPartition(sourceTopic, topic, index)));
      }
    }
    partitions.forEach(partition -> partition.updateLeader(view));
    Map<MirroredPartition, Long> startOffsets =
        new SourceLogs(connection, problems).readStartOffsets(partitions);
    Map<Integer, Long> pendingOffsets = new HashMap<>();
    startOffsets.forEach(
        (partition, offset) -> {
          if (offset > 0) {
            pendingOffsets.put(partition.getPartitionId(), offset);
          }
        });
    raiseStartOffsets(pendingOffsets);
    for (MirroredPartition partition : partitions) {
      if (!startOffsets.containsKey(partition)
          || pendingOffsets.containsKey(partition.getPartitionId())) {
        createdTopicIds.remove(partition.getTargetKey().topicId());
      }
    }
  }

  /** Removes the partitions that have their offset. New ones are unavailable for a moment. */
  private void raiseStartOffsets(Map<Integer, Long> offsetsById)
      throws IOException, InterruptedException {
    var logs = new TargetLogs(target, problems);
    long deadlineNanos = System.nanoTime() + NEW_PARTITION_TIMEOUT_NANOS;
    while (!offsetsById.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      List<BatchImport> imports = new ArrayList<>();
      logs.readLogEnds(List.copyOf(offsetsById.keySet()))
          .forEach(
              (id, logEnd) -> {
                long offset = requireNonNull(offsetsById.get(id));
                if (logEnd.tail() != null || logEnd.endOffset() >= offset) {
                  offsetsById.remove(id);
                } else {
                  imports.add(new BatchImport(id, logEnd.endOffset(), offset, offset, new byte[0]));
                }
              });
      var _ =
          logs.commitImports(
              imports,
              (batchImport, endOffset) -> offsetsById.remove(batchImport.partitionId(), endOffset));
      Thread.sleep(offsetsById.isEmpty() ? 0 : RETRY_DELAY_MILLIS);
    }
  }

  /** Returns whether there were any to change. */
  private boolean changeTopics(
      TopicSelection selection,
      Map<String, Topic> targetTopics,
      Map<String, TopicConfiguration> configurations)
      throws IOException, InterruptedException {
    Map<String, TopicChange> changes = new LinkedHashMap<>();
    for (SourceTopic sourceTopic : selection.listFollowedTopics()) {
      Topic topic = findCopy(sourceTopic, targetTopics);
      if (topic == null || !(topic.isMirrored() || createdTopicIds.contains(topic.topicId()))) {
        continue;
      }
      TopicConfiguration configuration = configurations.get(sourceTopic.name());
      if (!hasAllPartitions(topic, sourceTopic)
          || (configuration != null && !configuration.isAppliedTo(topic))) {
        changes.put(
            topic.name(),
            new TopicChange(
                topic.name(),
                topic.topicId(),
                new TopicChange.Mirror(
                    Math.max(sourceTopic.getPartitionCount(), topic.partitionIds().length),
                    configuration == null
                        ? new TopicChange.SetRetention(null, null)
                        : configuration.createChange(topic))));
      }
    }
    return sendRequests(changes, BackupRequest.MirrorTopics::new, selection);
  }

  /** The target's topic can have been replaced or promoted since the selection. */
  private static @Nullable Topic findCopy(
      SourceTopic sourceTopic, Map<String, Topic> targetTopics) {
    Topic topic = targetTopics.get(sourceTopic.name());
    TopicImport state = topic == null ? null : topic.importState();
    return state != null && !state.isPromoted() && state.importId().equals(sourceTopic.importId())
        ? topic
        : null;
  }

  private static boolean hasAllPartitions(Topic topic, SourceTopic sourceTopic) {
    return topic.isMirrored() && topic.partitionIds().length >= sourceTopic.getPartitionCount();
  }

  /** The target refuses a whole request for one topic, which must not stop the others. */
  private <T> boolean sendRequests(
      Map<String, T> itemsByName,
      Function<List<T>, BackupRequest> createRequest,
      TopicSelection selection)
      throws IOException, InterruptedException {
    for (List<String> names :
        itemsByName.keySet().stream()
            .gather(Gatherers.windowFixed(MAX_TOPICS_PER_REQUEST))
            .toList()) {
      try {
        target.callAnyNode(
            createRequest.apply(
                names.stream().map(name -> requireNonNull(itemsByName.get(name))).toList()),
            BackupResponse.Completed.class);
      } catch (IOException e) {
        if (!ProblemLog.isRefusal(e)) {
          throw e;
        }
        for (String name : names) {
          if (names.size() > 1) {
            sendRequests(
                Map.of(name, requireNonNull(itemsByName.get(name))), createRequest, selection);
          } else {
            selection.addFailure(
                name,
                new MirrorException(
                    "the target refuses topic '%s': %s".formatted(name, e.getMessage()), e));
          }
        }
      }
    }
    return !itemsByName.isEmpty();
  }

  /** A partition stays while its topic is unknown, or while no node of the source lists it. */
  private List<MirroredPartition> listPartitions(
      SourceView view,
      TopicSelection selection,
      Map<String, Topic> targetTopics,
      Map<String, TopicConfiguration> configurations) {
    Map<PartitionKey, MirroredPartition> previous = new HashMap<>();
    Map<PartitionKey, MirroredPartition> current = new LinkedHashMap<>();
    for (MirroredPartition partition : latestRound.partitions()) {
      previous.put(partition.getTargetKey(), partition);
      Topic topic = targetTopics.get(partition.getSourcePartition().topic());
      if (topic != null
          && topic.isMirrored()
          && topic.topicId().equals(partition.getTargetKey().topicId())
          && selection.getUnknownNames().contains(topic.name())) {
        current.put(partition.getTargetKey(), partition);
      }
    }
    for (SourceTopic sourceTopic : selection.listFollowedTopics()) {
      Topic topic = findCopy(sourceTopic, targetTopics);
      if (topic == null && configurations.containsKey(sourceTopic.name())) {
        problems.recordProblem(
            "topic '%s' is still being deleted in the target".formatted(sourceTopic.name()));
      }
      if (topic == null || !hasAllPartitions(topic, sourceTopic)) {
        selection.getUnknownNames().add(sourceTopic.name());
        continue;
      }
      for (int index = 0; index < topic.partitionIds().length; index++) {
        var key = new PartitionKey(topic.topicId(), index);
        MirroredPartition partition = previous.get(key);
        if (partition == null) {
          partition = new MirroredPartition(sourceTopic, topic, index);
          partition.updateLeader(view);
          if (createdTopicIds.contains(topic.topicId())) {
            partition.markCreatedByThisRun();
          }
        }
        if (configurations.containsKey(topic.name())) {
          partition.updateSettings(topic, view.getStartNanos());
        }
        current.put(key, partition);
      }
      createdTopicIds.remove(topic.topicId());
    }
    return List.copyOf(current.values());
  }
}
