package io.flotilla.catalog.state;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicSetting;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The topics, and the commands that change them. */
public final class TopicTable {
  record Snapshot(List<Topic> topics, List<Topic> deletingTopics) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of());
  }

  /** Leaves room for the suffix of a lost topic within the limit of a name. */
  private static final int MAX_PREFIX_LENGTH = 220;

  private final PartitionTable partitions;
  private final NavigableMap<String, Topic> topics = new TreeMap<>();

  /**
   * Deleted topics that a group may still serve. Their names cannot be reused yet: a client with
   * old metadata would get acknowledgments from partitions that are about to be dropped.
   */
  private final NavigableMap<String, Topic> deletingTopics = new TreeMap<>();

  /** The values of {@code topics}, or null after a change. */
  private @Nullable List<Topic> topicList;

  private long textBytes;

  TopicTable(Snapshot snapshot, PartitionTable partitions) {
    this.partitions = partitions;
    snapshot.topics().forEach(this::putTopic);
    snapshot.deletingTopics().forEach(topic -> deletingTopics.put(topic.name(), topic));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(listTopics(), listDeletingTopics());
  }

  List<Topic> listDeletingTopics() {
    return List.copyOf(deletingTopics.values());
  }

  List<Topic> listTopics() {
    if (topicList == null) {
      topicList = List.copyOf(topics.values());
    }
    return topicList;
  }

  /** Returns the sum of {@link TopicRules#countTextBytes} over the topics. */
  public long getTextBytes() {
    return textBytes;
  }

  @Nullable Topic findTopic(String name) {
    return topics.get(name);
  }

  /** Returns the topic with the name and the ID of {@code change}, or null. */
  public @Nullable Topic findTopic(TopicChange change) {
    Topic topic = topics.get(change.name());
    return topic != null && topic.topicId().equals(change.topicId()) ? topic : null;
  }

  /** Returns the deleted topic of that name whose partitions are not all dropped yet, or null. */
  public @Nullable Topic findDeletingTopic(String name) {
    return deletingTopics.get(name);
  }

  /** Returns the IDs of the topics that {@link #findDeletingTopic} finds. */
  public Set<UUID> collectDeletingIds() {
    return deletingTopics.values().stream().map(Topic::topicId).collect(Collectors.toSet());
  }

  /** Returns why {@code action} is invalid for {@code topic}, or null. */
  public @Nullable String findActionError(Topic topic, TopicChange.Action action) {
    if (topic.name().equals(OffsetsTopic.NAME)) {
      return OffsetsTopic.READ_ONLY_MESSAGE;
    }
    int currentCount = topic.partitionIds().length;
    return switch (action) {
      case TopicChange.Delete _
          when Boolean.parseBoolean(
              topic.settings().get(TopicSetting.DELETION_PROTECTION.getKey())) ->
          "Topic '%s' is protected against deletion; run 'flotilla topic alter %s --unprotect' first"
              .formatted(topic.name(), topic.name());
      case TopicChange.Delete _, TopicChange.Publish _, TopicChange.EndImports _ -> null;
      case TopicChange.Mirror _ when topic.isPublished() && !topic.isMirrored() ->
          "Topic '%s' is not mirrored, or was promoted".formatted(topic.name());
      case TopicChange.Mirror(int count, TopicChange.SetRetention configuration) -> {
        String error = findActionError(topic, configuration);
        yield error != null || count <= currentCount
            ? error
            : TopicRules.findCountError(count - currentCount, partitions.getPartitionCount());
      }
      case TopicChange.Extend _ when TopicImports.isRestored(topic) ->
          "Topic '%s' has read-only partitions from a restore; finish it, and run 'flotilla partition resume' first"
              .formatted(topic.name());
      case TopicChange.Extend _ when topic.isMirrored() ->
          "Topic '%s' is mirrored; add the partitions at its source, or run 'flotilla mirror promote' first"
              .formatted(topic.name());
      case TopicChange.Extend(int count) when count < currentCount ->
          "Partitions cannot be removed from topic '%s': partitions=%d current=%d"
              .formatted(topic.name(), count, currentCount);
      case TopicChange.Extend(int count) ->
          count == currentCount
              ? null
              : TopicRules.findCountError(count - currentCount, partitions.getPartitionCount());
      case TopicChange.SetRetention limits ->
          TopicRules.findRetentionError(limits.maxAgeMillis(), limits.maxBytes());
    };
  }

  /** Returns whether a topic was created. New partitions go to {@code groupIds}. */
  boolean createTopics(CatalogCommand.CreateTopics command, List<Integer> groupIds) {
    long totalCount =
        command.topics().stream().mapToLong(CatalogCommand.TopicDefinition::partitionCount).sum();
    boolean allValid =
        command.topics().stream().allMatch(this::canCreate)
            && TopicRules.findCountError(totalCount, partitions.getPartitionCount()) == null;
    if (groupIds.isEmpty() || (command.atomic() && !allValid)) {
      return false;
    }
    int previousCount = topics.size();
    for (CatalogCommand.TopicDefinition definition : command.topics()) {
      if (canCreate(definition)) {
        Topic empty =
            new Topic(
                definition.name(),
                definition.topicId(),
                new int[0],
                definition.retention(),
                null,
                definition.settings());
        Topic topic = addPartitions(empty, definition.partitionCount(), groupIds);
        UUID importId = definition.importId();
        putTopic(importId == null ? topic : TopicImports.beginImport(topic, importId));
      }
    }
    return topics.size() > previousCount;
  }

  /** Applies {@code change} if it is valid. New partitions go to {@code groupIds}. */
  void changeTopic(TopicChange change, List<Integer> groupIds) {
    Topic topic = findTopic(change);
    if (topic == null || findActionError(topic, change.action()) != null) {
      return;
    }
    switch (change.action()) {
      case TopicChange.Delete _ -> {
        removeTopic(topic.name());
        deletingTopics.put(topic.name(), topic);
        partitions.beginDeletion(topic.partitionIds());
      }
      case TopicChange.Extend(int count) ->
          putTopic(groupIds.isEmpty() ? topic : addPartitions(topic, count, groupIds));
      case TopicChange.Mirror(int count, TopicChange.SetRetention configuration) -> {
        Topic mirrored = TopicImports.beginMirror(configuration.applyTo(topic));
        putTopic(
            groupIds.isEmpty() || count <= topic.partitionIds().length
                ? mirrored
                : addPartitions(mirrored, count, groupIds));
      }
      case TopicChange.Publish _ -> putTopic(TopicImports.publishTopic(topic));
      case TopicChange.EndImports end ->
          putTopic(TopicImports.endImports(topic, end.partitionIds()));
      case TopicChange.SetRetention limits -> putTopic(limits.applyTo(topic));
    }
  }

  /**
   * Takes the topics of a later state. New partitions go to {@code groupId} until their owners are
   * known.
   */
  void replaceTopics(List<Topic> laterTopics, int groupId) {
    Set<UUID> keptIds = laterTopics.stream().map(Topic::topicId).collect(Collectors.toSet());
    for (Topic topic : listTopics()) {
      if (!keptIds.contains(topic.topicId())) {
        partitions.beginDeletion(topic.partitionIds());
      }
    }
    listTopics().forEach(topic -> removeTopic(topic.name()));
    laterTopics.forEach(this::putTopic);
    restorePartitions(laterTopics, groupId);
    // After an earlier rollback, this state can have issued the same IDs for other topics.
    laterTopics.forEach(topic -> partitions.revokeDeletion(topic.partitionIds(), groupId));
    deletingTopics
        .values()
        .removeIf(topic -> Arrays.stream(topic.partitionIds()).noneMatch(partitions::isDeleted));
  }

  /**
   * Returns {@code laterTopics} without their deletions and their lower retention limits. A present
   * topic whose name they have reused gets another one.
   */
  List<Topic> addOwnTopics(List<Topic> laterTopics) {
    Map<String, Topic> merged = new TreeMap<>();
    BitSet laterIds = new BitSet();
    for (Topic later : laterTopics) {
      Topic own = topics.get(later.name());
      Arrays.stream(later.partitionIds()).forEach(laterIds::set);
      merged.put(
          later.name(),
          own == null || !own.topicId().equals(later.topicId()) ? later : later.keepRecordsOf(own));
    }
    for (Topic own : topics.values()) {
      if (Arrays.stream(own.partitionIds()).noneMatch(laterIds::get)) {
        Topic kept =
            merged.containsKey(own.name())
                ? renameTopic(
                    own, own.partitionIds(), name -> isNameFree(name) && !merged.containsKey(name))
                : own;
        merged.put(kept.name(), kept);
      }
    }
    return List.copyOf(merged.values());
  }

  /**
   * Adds the partitions that lost entries have created, as {@link #replaceTopics} does, and keeps
   * all present ones. Of two retention limits, the one that deletes less stays.
   */
  void mergeTopics(List<Topic> lostTopics, int groupId) {
    for (Topic lost : lostTopics) {
      int[] newIds =
          Arrays.stream(lost.partitionIds()).filter(id -> id >= partitions.getIdLimit()).toArray();
      int[] issuedIds =
          Arrays.copyOf(lost.partitionIds(), lost.partitionIds().length - newIds.length);
      Topic known = topics.get(lost.name());
      if (known != null && known.topicId().equals(lost.topicId())) {
        boolean extensible = Arrays.equals(known.partitionIds(), issuedIds);
        putTopic(
            new Topic(
                known.name(),
                known.topicId(),
                (extensible ? lost : known).partitionIds(),
                known.retention().selectLongerLimits(lost.retention())));
        if (extensible) {
          continue;
        }
      }
      if (issuedIds.length == 0 && isNameFree(lost.name())) {
        putTopic(lost);
      } else if (newIds.length > 0) {
        putTopic(renameTopic(lost, newIds, this::isNameFree));
      }
    }
    restorePartitions(lostTopics, groupId);
  }

  /** Returns the partitions that are neither in a topic nor deleted. */
  public int[] listOrphanPartitionIds() {
    BitSet namedIds = new BitSet();
    topics.values().forEach(topic -> Arrays.stream(topic.partitionIds()).forEach(namedIds::set));
    return partitions
        .streamPartitionIds()
        .filter(id -> !namedIds.get(id) && !partitions.isDeleted(id))
        .toArray();
  }

  void adoptOrphanPartitions() {
    int[] ids = listOrphanPartitionIds();
    if (ids.length > 0) {
      putTopic(
          renameTopic(
              new Topic("unknown", new UUID(0, 0), ids, Retention.FOREVER), ids, this::isNameFree));
    }
  }

  private static Topic renameTopic(Topic lost, int[] partitionIds, Predicate<String> isFree) {
    String prefix =
        lost.name().substring(0, Math.min(lost.name().length(), MAX_PREFIX_LENGTH)) + ".lost-";
    int number = partitionIds[0];
    while (!isFree.test(prefix + number)) {
      number++;
    }
    UUID topicId =
        UUID.nameUUIDFromBytes(
            (lost.topicId() + "/" + partitionIds[0]).getBytes(StandardCharsets.UTF_8));
    return new Topic(
        prefix + number,
        topicId,
        partitionIds,
        lost.retention(),
        lost.importState(),
        lost.settings());
  }

  private boolean isNameFree(String name) {
    return !topics.containsKey(name) && !deletingTopics.containsKey(name);
  }

  private void restorePartitions(List<Topic> laterTopics, int groupId) {
    laterTopics.stream()
        .flatMapToInt(topic -> Arrays.stream(topic.partitionIds()))
        .sorted()
        .forEach(id -> partitions.restorePartition(id, groupId));
  }

  void confirmDeletion(int[] partitionIds) {
    partitions.confirmDeletion(partitionIds);
    deletingTopics
        .values()
        .removeIf(topic -> Arrays.stream(topic.partitionIds()).noneMatch(partitions::hasOwner));
  }

  private Topic addPartitions(Topic topic, int totalCount, List<Integer> groupIds) {
    int[] partitionIds = Arrays.copyOf(topic.partitionIds(), totalCount);
    for (int i = topic.partitionIds().length; i < totalCount; i++) {
      // Round-robin across topics too: neighbouring partitions tend to be equally busy.
      partitionIds[i] =
          partitions.addPartition(groupIds.get(partitions.getPartitionCount() % groupIds.size()));
    }
    return TopicImports.extendTopic(topic, partitionIds);
  }

  private void putTopic(Topic topic) {
    recordRemoval(topics.put(topic.name(), topic));
    textBytes += TopicRules.countTextBytes(topic.name(), topic.settings());
  }

  private void removeTopic(String name) {
    recordRemoval(topics.remove(name));
  }

  private void recordRemoval(@Nullable Topic removed) {
    if (removed != null) {
      textBytes -= TopicRules.countTextBytes(removed.name(), removed.settings());
    }
    topicList = null;
  }

  private boolean canCreate(CatalogCommand.TopicDefinition definition) {
    return isNameFree(definition.name())
        && TopicRules.findNameError(definition) == null
        && TopicRules.findCountError(definition.partitionCount(), partitions.getPartitionCount())
            == null;
  }
}
