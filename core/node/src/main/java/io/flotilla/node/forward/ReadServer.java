package io.flotilla.node.forward;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.messaging.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Serves the reads that other nodes forward. Beyond its memory budget it refuses them, and the
 * sender repeats them.
 */
final class ReadServer {
  /** The heap of a position and its cursor. */
  private static final int POSITION_BYTES = 128;

  /** A search holds the batches that it has read, and a copy of one of them. */
  private static final int SEARCH_BYTES = 2 * RecordBatches.MAX_BATCH_BYTES;

  private final ForwardingContext context;
  private final ServerResources resources;
  private final Map<ReadProtocol.PollId, Runnable> cancellationsByPoll = new HashMap<>();
  private long reservedBytes;

  private ReadServer(ForwardingContext context, ServerResources resources) {
    this.context = context;
    this.resources = resources;
  }

  static void start(ForwardingContext context, ServerResources resources) {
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
    messenger.serve(
        ReadProtocol.POLL, (_, request, responder) -> server.handlePoll(request, responder));
    messenger.serve(
        ReadProtocol.CANCEL_POLL,
        (_, pollId, _) -> server.cancellationsByPoll.getOrDefault(pollId, () -> {}).run());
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
      ReadProtocol.PollRequest request, Consumer<ReadProtocol.PollResponse> responder) {
    if (cancellationsByPoll.containsKey(request.pollId())) {
      return;
    }
    // A poll waits only at the end of the log, where reads complete at once.
    long sizeBytes =
        (long) request.positions().size() * POSITION_BYTES
            + (request.maxWaitNanos() > 0 ? request.minBytes() : request.maxBytes());
    if (!tryReserveBytes(sizeBytes)) {
      responder.accept(new ReadProtocol.PollResponse(List.of()));
      return;
    }
    Consumer<List<LogReader.PartitionData>> callback =
        partitions -> {
          cancellationsByPoll.remove(request.pollId());
          reservedBytes -= sizeBytes;
          responder.accept(new ReadProtocol.PollResponse(partitions));
        };
    // The poll can complete, and remove this entry, before it returns its reader.
    cancellationsByPoll.put(request.pollId(), () -> {});
    LogReader reader = request.startPoll(context.reads(), callback);
    cancellationsByPoll.replace(
        request.pollId(),
        () -> {
          reader.close();
          callback.accept(List.of());
        });
  }
}
