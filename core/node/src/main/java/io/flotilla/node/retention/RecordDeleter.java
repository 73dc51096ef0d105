package io.flotilla.node.retention;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.OwnedPartition;
import java.util.List;
import java.util.function.Consumer;

/** Raises start offsets on request. A node that does not lead the partition asks its leader. */
public final class RecordDeleter {
  private record Deletion(int partitionId, long offset) {}

  private static final Endpoint<Deletion, LogService.Offsets> DELETE_RECORDS =
      Endpoint.create("delete-records", Lane.REPLICATION, Deletion.class, LogService.Offsets.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Messenger messenger;
  private final PartitionRouter router;

  private RecordDeleter(Messenger messenger, PartitionRouter router) {
    this.messenger = messenger;
    this.router = router;
  }

  public static RecordDeleter start(Messenger messenger, PartitionRouter router) {
    var deleter = new RecordDeleter(messenger, router);
    messenger.serve(
        DELETE_RECORDS, (_, deletion, responder) -> deleter.deleteLocally(deletion, responder));
    return deleter;
  }

  /** See {@link LogService#deleteRecords}. */
  public void deleteRecords(int partitionId, long offset, Consumer<LogService.Offsets> callback) {
    var deletion = new Deletion(partitionId, offset);
    Route route = router.findRemoteRoute(partitionId);
    if (route == null || router.findServingGroup(partitionId) != null) {
      deleteLocally(deletion, callback);
    } else {
      messenger.call(
          route.leaderNodeId(),
          DELETE_RECORDS,
          deletion,
          CALL_TIMEOUT_NANOS,
          offsets ->
              callback.accept(requireNonNullElse(offsets, createFailure(LogError.UNAVAILABLE))));
    }
  }

  /** A deposed leader can have a lower end offset, so the bounds follow a confirmed read. */
  private void deleteLocally(Deletion deletion, Consumer<LogService.Offsets> callback) {
    ServingGroup group = router.findServingGroup(deletion.partitionId);
    // Release 0.4 forwards -1 for the end offset, which can have grown since. The refusal sends its
    // client to this node, except kafkajs, for which that node stays the leader.
    if (group == null || deletion.offset < 0) {
      callback.accept(createFailure(LogError.NOT_LEADER));
      return;
    }
    group
        .getReplica()
        .confirmRead(
            confirmed -> {
              OwnedPartition partition = group.getState().findPartition(deletion.partitionId);
              if (!confirmed || partition == null) {
                callback.accept(createFailure(LogError.NOT_LEADER));
              } else if (partition.isImporting()
                  || group.getState().getRecovery().isReadOnly(deletion.partitionId)) {
                callback.accept(createFailure(LogError.UNAVAILABLE));
              } else {
                raiseStartOffset(group, partition, deletion.offset, callback);
              }
            });
  }

  private static void raiseStartOffset(
      ServingGroup group,
      OwnedPartition partition,
      long offset,
      Consumer<LogService.Offsets> callback) {
    // A seal that precedes the command leaves it without an effect.
    Runnable respond =
        () ->
            callback.accept(
                partition.getStartOffset() >= offset
                    ? new LogService.Offsets(
                        LogError.NONE, partition.getStartOffset(), partition.getEndOffset(), null)
                    : createFailure(LogError.NOT_LEADER));
    if (offset > partition.getEndOffset()) {
      callback.accept(createFailure(LogError.OFFSET_OUT_OF_RANGE));
    } else if (offset <= partition.getStartOffset()) {
      respond.run();
    } else {
      var expiry =
          new GroupCommand.Expiry(
              partition.getOwnership(), offset, /* closeActiveSegment= */ false);
      group
          .getReplica()
          .propose(new GroupCommand.ExpireSegments(List.of(expiry)).encode(), _ -> respond.run());
    }
  }

  private static LogService.Offsets createFailure(LogError error) {
    return new LogService.Offsets(error, -1, -1, null);
  }
}
