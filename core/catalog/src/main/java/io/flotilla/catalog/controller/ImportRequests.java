package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.TopicImports;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.messaging.Messenger;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntPredicate;

/** Makes imported partitions writable, and reports those that are not. */
record ImportRequests(ControllerContext context) {
  private IntSet collectUnpublishedIds() {
    return TopicImports.collectPartitionIds(
        context.state().listTopics(), topic -> !topic.isPublished());
  }

  IntSet collectRestoredIds() {
    return TopicImports.collectPartitionIds(context.state().listTopics(), TopicImports::isRestored);
  }

  /** Returns the partitions that only the end of their restore, or a promotion, makes writable. */
  IntSet collectUnresumableIds() {
    return TopicImports.collectPartitionIds(
        context.state().listTopics(), topic -> !topic.isPublished() || topic.isMirrored());
  }

  private IntSet collectPublishedIds() {
    return TopicImports.collectPartitionIds(context.state().listTopics(), Topic::isPublished);
  }

  void checkResumable(IntSet partitionIds) throws RefusalException {
    for (Topic topic : context.state().listTopics()) {
      if (Arrays.stream(topic.partitionIds()).noneMatch(partitionIds::contains)) {
        continue;
      }
      if (!topic.isPublished()) {
        throw new RefusalException(
            AdminResponse.FailureKind.REFUSED,
            "The restore of topic '%s' is not complete; run 'flotilla restore' again, or delete the topic"
                .formatted(topic.name()));
      }
      if (topic.isMirrored()) {
        throw new RefusalException(
            AdminResponse.FailureKind.REFUSED,
            "Topic '%s' is mirrored; 'flotilla mirror promote' makes it writable"
                .formatted(topic.name()));
      }
    }
  }

  /**
   * Promotes the topics with {@code names}, or without names all that a mirror has created. Unless
   * their source is {@code drained}, it can have assigned the next offsets, which then become a
   * gap.
   */
  void promoteTopics(
      List<String> names, boolean drained, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    // The groups end their imports before the catalog records it.
    if (!context.steps().tryAdmitCommand(new CatalogCommand.ChangeTopics(List.of()))) {
      callback.handleResponse(null);
      return;
    }
    Set<String> missingNames = new TreeSet<>(names);
    Set<UUID> topicIds = new HashSet<>();
    for (Topic topic : context.state().listTopics()) {
      if ((topic.isMirrored() || topic.isPromoted())
          && (names.isEmpty() || missingNames.remove(topic.name()))) {
        topicIds.add(topic.topicId());
      }
    }
    if (topicIds.isEmpty() || !missingNames.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          names.isEmpty()
              ? "This cluster has no mirrored topic; --admin must name the target of 'flotilla mirror'"
              : "This cluster has no mirrored topic '%.255s'; nothing was promoted"
                  .formatted(missingNames.iterator().next()));
    }
    int formatVersion = context.steps().getMessenger().getFormatVersion();
    finishPromotion(
        topicIds, !drained && formatVersion >= TopicImport.PROMOTION_GAP_FORMAT_VERSION, callback);
  }

  /** A mirror can add partitions to a topic until its last one is promoted. */
  private void finishPromotion(
      Set<UUID> topicIds, boolean leavesGap, Messenger.Callback<AdminResponse> callback) {
    List<Topic> topics =
        context.state().listTopics().stream()
            .filter(topic -> topicIds.contains(topic.topicId()))
            .toList();
    IntSet pendingIds = TopicImports.collectPartitionIds(topics, _ -> true);
    if (pendingIds.isEmpty()) {
      callback.handleResponse(
          new AdminResponse.TopicList(
              topics.stream()
                  .map(
                      topic ->
                          new AdminResponse.TopicSummary(topic.name(), topic.partitionIds().length))
                  .toList()));
    } else {
      endImports(
          pendingIds::contains,
          leavesGap,
          callback,
          () -> finishPromotion(topicIds, leavesGap, callback));
    }
  }

  /**
   * Ends the imports of the selected partitions of published topics, one group at a time, and then
   * runs {@code continuation}. {@code callback} gets only a failure.
   */
  void endImports(
      IntPredicate isSelected,
      boolean leavesGap,
      Messenger.Callback<AdminResponse> callback,
      Runnable continuation) {
    PartitionTable partitions = context.getPartitions();
    int[] pendingIds = collectPublishedIds().intStream().filter(isSelected).sorted().toArray();
    if (pendingIds.length == 0) {
      continuation.run();
      return;
    }
    int groupId = partitions.getOwner(pendingIds[0]);
    List<Integer> partitionIds =
        Arrays.stream(pendingIds).filter(id -> partitions.getOwner(id) == groupId).boxed().toList();
    // Only a promotion from a drained source keeps its offsets dense.
    Map<Integer, Long> minOffsetsById =
        context.state().computePredecessorEndOffsets(topic -> leavesGap || !topic.isMirrored());
    minOffsetsById.keySet().retainAll(Set.copyOf(partitionIds));
    StepExecutor steps = context.steps();
    steps.sendToLeader(
        new GroupRequest.EndImports(
            groupId,
            partitionIds,
            steps.getGeneration(groupId),
            steps.getFenceEpoch(),
            leavesGap
                ? ResumeOffsets.getPromotionGapLength(context.scheduler().getWallClockMillis())
                : 0,
            minOffsetsById),
        response -> {
          if (!(response instanceof GroupResponse.Accepted
              || response instanceof GroupResponse.ImportsEnded)) {
            callback.handleResponse(
                new AdminResponse.Failure(
                    AdminResponse.FailureKind.UNAVAILABLE,
                    "Group %d did not answer, or is moving the partitions; 'flotilla status --problems' shows why"
                        .formatted(groupId)));
            return;
          }
          steps.commitCommand(
              createCommand(
                  new IntOpenHashSet(partitionIds),
                  response instanceof GroupResponse.ImportsEnded ended
                      ? ended.endOffsetsById()
                      : Map.of()),
              applied -> {
                if (applied) {
                  endImports(isSelected, leavesGap, callback, continuation);
                } else {
                  callback.handleResponse(null);
                }
              });
        });
  }

  private CatalogCommand createCommand(IntSet endedIds, Map<Integer, Long> endOffsetsById) {
    List<TopicChange> changes = new ArrayList<>();
    for (Topic topic : context.state().listTopics()) {
      List<Integer> partitionIds =
          Arrays.stream(topic.partitionIds()).filter(endedIds::contains).boxed().toList();
      if (!partitionIds.isEmpty()) {
        long maxEndOffset =
            partitionIds.stream()
                .mapToLong(id -> endOffsetsById.getOrDefault(id, 0L))
                .reduce(0, Math::max);
        changes.add(
            new TopicChange(
                topic.name(),
                topic.topicId(),
                new TopicChange.EndImports(partitionIds, maxEndOffset)));
      }
    }
    return new CatalogCommand.ChangeTopics(changes);
  }

  void addProblems(ProblemCollector problems) {
    IntSet unpublishedIds = collectUnpublishedIds();
    if (!unpublishedIds.isEmpty()) {
      problems.addProblem(
          AdminResponse.ProblemKind.READ_ONLY,
          "A restore is running or was interrupted, and clients do not see its topics yet",
          unpublishedIds::contains,
          "flotilla restore TARGET");
    }
    IntSet publishedIds = collectRestoredIds();
    publishedIds.removeAll(unpublishedIds);
    if (!publishedIds.isEmpty()) {
      problems.addProblem(
          AdminResponse.ProblemKind.READ_ONLY,
          "A restore has left partitions read-only, because they lack the appends since the backup",
          publishedIds::contains,
          "flotilla partition resume --all");
    }
  }
}
