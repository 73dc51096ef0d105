package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * When a request last changed each topic, user, setting, node and operation, by the clock of one
 * catalog replica. A replica applies a command after its proposal, so a time is never too early.
 */
public final class RecentChanges {
  static final int MAX_SUBJECT_COUNT = 10_000;

  /** Repetitions of a change have an equal {@code value}. */
  private record Change(Object value, long nanoTime) {}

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
    listChanges(command)
        .forEach(
            (subject, value) ->
                changesBySubject.putLast(subject, new Change(value, scheduler.getNanoTime())));
    while (changesBySubject.size() > MAX_SUBJECT_COUNT) {
      long evictedNanos = changesBySubject.pollFirstEntry().getValue().nanoTime();
      if (evictedNanos - completeSinceNanos > 0) {
        completeSinceNanos = evictedNanos;
      }
    }
  }

  /** Returns a subject of {@code command} that another one can have changed since then, or null. */
  @Nullable String findConflict(CatalogCommand command, long sinceNanos) {
    for (Map.Entry<String, Object> entry : listChanges(command).entrySet()) {
      Change last = changesBySubject.get(entry.getKey());
      if (completeSinceNanos - sinceNanos >= 0
          || (last != null
              && last.nanoTime() - sinceNanos >= 0
              && !last.value().equals(entry.getValue()))) {
        return entry.getKey();
      }
    }
    return null;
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
      // A digest, because the command can have thousands of grants.
      case CatalogCommand.ChangeAccess c ->
          values.put(
              "user '" + c.change().user() + "'",
              UUID.nameUUIDFromBytes(CatalogCommand.CODEC.encode(c)));
      case CatalogCommand.SetSetting c -> values.put("the setting " + c.setting().getKey(), c);
      case CatalogCommand.SetMaintenance c ->
          c.nodeIds().forEach(id -> values.put("the maintenance of node " + id, c.enabled()));
      case CatalogCommand.ReinstateNodes c -> putRetirements(values, c.nodeIds(), false);
      case CatalogCommand.SubmitOperation c -> {
        values.put("the queue of operations", c.requestId());
        putRetirements(values, listRetiredNodeIds(c.spec()), true);
      }
      case CatalogCommand.SetPaused c -> values.put("operation " + c.operationId(), c.paused());
      case CatalogCommand.BeginRecovery _, CatalogCommand.ResumePartitions _ ->
          values.put("the recovered partitions", command.getClass());
      default -> {}
    }
    return values;
  }

  private static String formatTopic(String name) {
    return "topic '" + name + "'";
  }

  private static List<Integer> listRetiredNodeIds(OperationSpec spec) {
    return switch (spec) {
      case OperationSpec.Resize resize -> resize.retireNodes();
      case OperationSpec.RetireNodes retire -> retire.nodes();
      case OperationSpec.ReplaceNode replace -> List.of(replace.node());
      case OperationSpec.Rebalance _, OperationSpec.Move _ -> List.of();
    };
  }

  private static void putRetirements(
      Map<String, Object> values, List<Integer> nodeIds, boolean retired) {
    nodeIds.forEach(id -> values.put("the retirement of node " + id, retired));
  }
}
