package io.flotilla.node.forward;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.SharedBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Serves the reads that other nodes forward. Beyond its memory budget it refuses them, and the
 * sender repeats them. The records of admitted polls wait for a second budget instead.
 */
final class ReadServer {
  /** The heap of a position and its cursor. */
  private static final int POSITION_BYTES = 128;

  /** A search holds the batches that it has read, and a copy of one of them. */
  private static final int SEARCH_BYTES = 2 * RecordBatches.MAX_BATCH_BYTES;

  /** Each admitted poll counts this size, so that a smaller result needs no reservation. */
  private static final int UNBUDGETED_POLL_BYTES = 2 << 10;

  /** Half of a peer connection's queue at most, which drops the frames beyond its limit. */
  private static final long MAX_RESPONSE_BUDGET_BYTES = 16 << 20;

  private final ForwardingContext context;

  /**
   * The records between their read and the peer's socket, by forwarding node. It is not the budget
   * of the local clients, whose forwarded polls hold theirs while they wait for other nodes.
   */
  private final SharedBudget responseBudget;

  private final ServerResources resources;
  private final Map<ReadProtocol.PollId, Runnable> cancellationsByPoll = new HashMap<>();
  private long reservedBytes;

  private ReadServer(ForwardingContext context, ServerResources resources) {
    this.context = context;
    this.resources = resources;
    responseBudget =
        new SharedBudget(Math.min(context.tuning().logTailBytes() / 8, MAX_RESPONSE_BUDGET_BYTES));
  }

  static ReadServer start(ForwardingContext context, ServerResources resources) {
    var server = new ReadServer(context, resources);
    Messenger messenger = context.messenger();
    messenger.serve(
        ReadProtocol.OFFSETS,
        (_, request, responder) ->
            context
                .reads()
                .getOffsets(
                    request.partitionId(),
                    request.expectedLeaderEpoch(),
                    offsets ->
                        responder.accept(
                            context.messenger().getFormatVersion()
                                    >= LogService.Offsets.GAPS_FORMAT_VERSION
                                ? offsets
                                : new LogService.Offsets(
                                    offsets.error(),
                                    offsets.startOffset(),
                                    offsets.endOffset(),
                                    offsets.route()))));
    messenger.serve(
        ReadProtocol.SEARCH, (_, request, responder) -> server.handleSearch(request, responder));
    messenger.serve(ReadProtocol.POLL, server::handlePoll);
    messenger.serve(
        ReadProtocol.CANCEL_POLL,
        (_, pollId, _) -> server.cancellationsByPoll.getOrDefault(pollId, () -> {}).run());
    return server;
  }

  /** Serves the part of a forwarded poll that this node leads. See {@link PollClient#startPoll}. */
  Runnable startLocalPoll(
      ReadProtocol.PollRequest request, Consumer<List<LogReader.PartitionData>> callback) {
    PollMemory memory = createMemory(context.getNodeId());
    return request.startPoll(
            context.reads(),
            memory,
            partitions -> {
              SharedBudget.Reservation reservation = memory.takeReservation(partitions);
              context
                  .scheduler()
                  .execute(
                      () -> {
                        callback.accept(partitions);
                        if (reservation != null) {
                          reservation.release();
                        }
                      });
            })
        ::close;
  }

  private PollMemory createMemory(int nodeId) {
    return new PollMemory(
        responseBudget, nodeId, UNBUDGETED_POLL_BYTES, context.scheduler()::execute);
  }

  private boolean tryReserveBytes(long sizeBytes) {
    if (reservedBytes >= context.tuning().logTailBytes()) {
      return false;
    }
    reservedBytes += sizeBytes;
    return true;
  }

  private void handleSearch(
      ReadProtocol.SearchRequest request, Consumer<LogService.FoundBatch> responder) {
    RecordParser parser = resources.findParser();
    if (parser == null || !tryReserveBytes(SEARCH_BYTES)) {
      responder.accept(new LogService.FoundBatch(LogError.NOT_LEADER, new byte[0]));
      return;
    }
    context
        .reads()
        .findBatch(
            request.partitionId(),
            request.expectedLeaderEpoch(),
            request.timestamp(),
            parser,
            found -> {
              reservedBytes -= SEARCH_BYTES;
              responder.accept(found);
            });
  }

  private void handlePoll(
      int nodeId, ReadProtocol.PollRequest request, Consumer<ReadProtocol.PollResponse> responder) {
    if (cancellationsByPoll.containsKey(request.pollId())) {
      return;
    }
    long sizeBytes = (long) request.positions().size() * POSITION_BYTES + UNBUDGETED_POLL_BYTES;
    RetiredSenders senders = context.retiredSenders();
    if (senders.hasOutdatedUsers(
            nodeId, request.authorizingTopologyVersion(), senders.getRemovalVersion())
        || !tryReserveBytes(sizeBytes)) {
      responder.accept(new ReadProtocol.PollResponse(List.of()));
      return;
    }
    PollMemory memory = createMemory(nodeId);
    Consumer<List<LogReader.PartitionData>> callback =
        partitions -> {
          cancellationsByPoll.remove(request.pollId());
          reservedBytes -= sizeBytes;
          responder.accept(new ReadProtocol.PollResponse(partitions));
          SharedBudget.Reservation reservation = memory.takeReservation(partitions);
          if (reservation != null) {
            context.messenger().awaitSent(nodeId, ReadProtocol.POLL.lane(), reservation::release);
          }
        };
    // The poll can complete, and remove this entry, before it returns its reader.
    cancellationsByPoll.put(request.pollId(), () -> {});
    LogReader reader = request.startPoll(context.reads(), memory, callback);
    cancellationsByPoll.replace(
        request.pollId(),
        () -> {
          reader.close();
          callback.accept(List.of());
        });
  }
}
