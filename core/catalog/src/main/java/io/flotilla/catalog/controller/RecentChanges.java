package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.security.UserEdit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a request last changed each topic, user, setting, node and operation, by the clock of one
 * catalog replica. A replica applies a command after its proposal, so a time is never too early.
 */
public final class RecentChanges {
  static final int MAX_SUBJECT_COUNT = 10_000;

  /** A larger move is not tracked by partition, so that it evicts no other subjects. */
  private static final int MAX_TRACKED_PARTITION_COUNT = 100;

  /** The names of which no two different ones can mean the same partition. */
  private static final Pattern CANONICAL_PARTITION_NAME = Pattern.compile("[^:]+:(0|[1-9][0-9]*)");

  /** The value of a change whose order among the others of its kind does not matter. */
  private enum CommutativeKind {
    GRANT,
    REVOCATION,
    MOVE
  }

  /**
   * Repetitions of a change have an equal {@code value}.
   *
   * @param otherValueNanos no change of the subject with another value is later
   */
  private record Change(Object value, long nanoTime, long otherValueNanos) {
    boolean conflictsWith(Object newValue, long sinceNanos) {
      return value.equals(newValue)
          ? value instanceof CommutativeKind && otherValueNanos - sinceNanos >= 0
          : nanoTime - sinceNanos >= 0;
    }
  }

  private final Scheduler scheduler;

  /** The oldest change is first. */
  private final SequencedMap<String, Change> changesBySubject = new LinkedHashMap<>();

  /** Any subject can have changed up to this time. */
  private long completeSinceNanos;

  public RecentChanges(Scheduler scheduler) {
    this.scheduler = scheduler;
    completeSinceNanos = scheduler.getNanoTime();
  }

  /** Records that unknown commands were applied. */
  public void recordSnapshot() {
    completeSinceNanos = scheduler.getNanoTime();
  }

  public void recordCommand(CatalogCommand command) {
    listChanges(command).forEach(this::recordChange);
    while (changesBySubject.size() > MAX_SUBJECT_COUNT) {
      long evictedNanos = changesBySubject.pollFirstEntry().getValue().nanoTime();
      if (evictedNanos - completeSinceNanos > 0) {
        completeSinceNanos = evictedNanos;
      }
    }
  }

  private void recordChange(String subject, Object value) {
    Change last = changesBySubject.get(subject);
    long otherValueNanos = completeSinceNanos;
    if (last != null) {
      otherValueNanos = last.value().equals(value) ? last.otherValueNanos() : last.nanoTime();
    }
    changesBySubject.putLast(subject, new Change(value, scheduler.getNanoTime(), otherValueNanos));
  }

  /** Returns a subject of {@code command} that another one can have changed since then, or null. */
  @Nullable String findConflict(CatalogCommand command, long sinceNanos) {
    for (Map.Entry<String, Object> entry : listChanges(command).entrySet()) {
      Change last = changesBySubject.get(entry.getKey());
      if (completeSinceNanos - sinceNanos >= 0
          || (last != null && last.conflictsWith(entry.getValue(), sinceNanos))) {
        return entry.getKey();
      }
    }
    return null;
  }

  /**
   * Records the IDs of the topics that {@code command} deletes. Only its proposer calls this,
   * because a replica that replays its log would date an old deletion to the present.
   */
  void recordDeletions(CatalogCommand command, Function<String, @Nullable Topic> findTopic) {
    listDeletedTopics(command, findTopic)
        .forEach(topic -> recordChange(formatDeletion(topic.name()), topic.topicId()));
  }

  /**
   * Returns whether each topic that {@code command} deletes replaces one whose deletion was
   * recorded since then. Unlike {@link #findConflict}, it returns false if the history is unknown,
   * because a refusal fails the client's call for all its topics.
   */
  boolean deletesOnlyRecreatedTopics(
      CatalogCommand command, long sinceNanos, Function<String, @Nullable Topic> findTopic) {
    List<Topic> topics = listDeletedTopics(command, findTopic);
    return !topics.isEmpty() && topics.stream().allMatch(topic -> isRecreated(topic, sinceNanos));
  }

  private boolean isRecreated(Topic topic, long sinceNanos) {
    Change deletion = changesBySubject.get(formatDeletion(topic.name()));
    return deletion != null && deletion.conflictsWith(topic.topicId(), sinceNanos);
  }

  private static List<Topic> listDeletedTopics(
      CatalogCommand command, Function<String, @Nullable Topic> findTopic) {
    return command instanceof CatalogCommand.ChangeTopics topicChanges
        ? topicChanges.changes().stream()
            .filter(change -> change.action() instanceof TopicChange.Delete)
            .flatMap(change -> Stream.ofNullable(findTopic.apply(change.name())))
            .toList()
        : List.of();
  }

  private static String formatDeletion(String topicName) {
    return "the deletion of " + formatTopic(topicName);
  }

  private static Map<String, Object> listChanges(CatalogCommand command) {
    Map<String, Object> values = new LinkedHashMap<>();
    switch (command) {
      case CatalogCommand.CreateTopics c ->
          c.topics()
              .forEach(
                  topic ->
                      values.put(
                          formatTopic(topic.name()), topic.topicId().getMostSignificantBits()));
      case CatalogCommand.ChangeTopics c ->
          c.changes().forEach(change -> values.put(formatTopic(change.name()), change));
      case CatalogCommand.ChangeAccess c
          when c.change() instanceof AccessChange.SetQuotas(List<Quota> quotas) ->
          quotas.forEach(
              quota ->
                  values.put(
                      "the quota %s of %s".formatted(quota.key().getKey(), quota.entity()),
                      quota.value()));
      case CatalogCommand.ChangeAccess c
          when c.change() instanceof AccessChange.EditUsers(List<UserEdit> edits) ->
          edits.forEach(edit -> values.put(formatUser(edit.user()), getEditValue(edit)));
      case CatalogCommand.ChangeAccess c ->
          values.put(formatUser(c.change().user()), getAccessValue(c.change()));
      case CatalogCommand.SetSetting c -> values.put("the setting " + c.setting().getKey(), c);
      case CatalogCommand.SetMaintenance c ->
          c.nodeIds().forEach(id -> values.put("the maintenance of node " + id, c.enabled()));
      case CatalogCommand.ReinstateNodes c -> putRetirements(values, c.nodeIds(), false);
      case CatalogCommand.SubmitOperation c -> {
        List<String> partitionNames = listTrackedPartitions(c.spec());
        values.put(
            "the queue of operations",
            partitionNames.isEmpty() ? c.requestId() : CommutativeKind.MOVE);
        partitionNames.forEach(name -> values.put("partition " + name, c.requestId()));
        putRetirements(values, listRetiredNodeIds(c.spec()), true);
      }
      case CatalogCommand.SetPaused c -> values.put("operation " + c.operationId(), c.paused());
      case CatalogCommand.FinishOperation c when c.outcome().state() == OperationState.CANCELLED ->
          values.put("operation " + c.operationId(), OperationState.CANCELLED);
      case CatalogCommand.BeginRecovery _, CatalogCommand.ResumePartitions _ ->
          values.put("the recovered partitions", command.getClass());
      default -> {}
    }
    return values;
  }

  private static Object getEditValue(UserEdit edit) {
    if (edit.equals(UserEdit.createGrant(edit.user(), edit.addedGrants()))) {
      return CommutativeKind.GRANT;
    }
    return edit.equals(UserEdit.createRevocation(edit.user(), edit.removedGrants()))
        ? CommutativeKind.REVOCATION
        : getAccessValue(new AccessChange.EditUsers(List.of(edit)));
  }

  private static String formatUser(String name) {
    return "user '" + name + "'";
  }

  private static Object getAccessValue(AccessChange change) {
    return switch (change) {
      case AccessChange.AddGrants _ -> CommutativeKind.GRANT;
      case AccessChange.RemoveGrants _, AccessChange.RevokeCertificates _ ->
          CommutativeKind.REVOCATION;
      // A digest, because verifiers have arrays. A retry can have another leadership ID.
      default ->
          UUID.nameUUIDFromBytes(
              CatalogCommand.CODEC.encode(new CatalogCommand.ChangeAccess(change)));
    };
  }

  /** Returns the partitions of a move that names each of them, or an empty list. */
  private static List<String> listTrackedPartitions(OperationSpec spec) {
    return spec instanceof OperationSpec.Move move
            && move.partitions().size() <= MAX_TRACKED_PARTITION_COUNT
            && move.partitions().stream().allMatch(CANONICAL_PARTITION_NAME.asMatchPredicate())
        ? move.partitions()
        : List.of();
  }

  private static String formatTopic(String name) {
    return "topic '" + name + "'";
  }

  private static List<Integer> listRetiredNodeIds(OperationSpec spec) {
    return switch (spec) {
      case OperationSpec.Resize resize -> resize.retireNodes();
      case OperationSpec.RetireNodes retire -> retire.nodes();
      case OperationSpec.ReplaceNode replace -> List.of(replace.node());
      case OperationSpec.Rebalance _, OperationSpec.Move _, OperationSpec.SetReplicationFactor _ ->
          List.of();
    };
  }

  private static void putRetirements(
      Map<String, Object> values, List<Integer> nodeIds, boolean retired) {
    nodeIds.forEach(id -> values.put("the retirement of node " + id, retired));
  }
}
