package io.flotilla.transfer;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.messaging.Messenger.EncodedResponse;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.TransferProtocol.RangesRequest;
import io.flotilla.transfer.TransferProtocol.RangesResponse;
import io.flotilla.transfer.TransferProtocol.ReadByOffset;
import io.flotilla.transfer.TransferProtocol.ReadByTimestamp;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Serves the local segment store to other nodes. */
final class SegmentServer {
  private static final int MAX_RESPONSE_BYTES = 32 << 20;

  /** The receivers that can each have a full window waiting for the local disk. */
  private static final int MAX_FULL_WINDOWS = 8;

  private final SegmentStore store;
  private final Messenger messenger;
  private final long maxPendingBytes;
  private long pendingBytes;

  SegmentServer(SegmentStore store, Messenger messenger, TransferOptions options) {
    this.messenger = messenger;
    this.store = store;
    this.maxPendingBytes = MAX_FULL_WINDOWS * options.maxWindowBytes();
  }

  void registerEndpoints() {
    messenger.serve(
        TransferProtocol.REPORT_CORRUPTION, (_, extent, _) -> store.reportCorruption(extent));
    messenger.serveEncoded(
        TransferProtocol.READ_RANGES, (_, request, responder) -> readRanges(request, responder));
    messenger.serve(
        TransferProtocol.READ_BY_OFFSET,
        (_, request, responder) -> readByOffset(request, responder));
    messenger.serve(
        TransferProtocol.READ_BY_TIMESTAMP,
        (_, request, responder) -> readByTimestamp(request, responder));
  }

  private void readRanges(
      RangesRequest request, Consumer<EncodedResponse<RangesResponse>> responder) {
    Function<RangesResponse, EncodedResponse<RangesResponse>> encoder =
        messenger.createResponseEncoder(TransferProtocol.READ_RANGES);
    List<SegmentRange> ranges = request.ranges();
    long requestBytes = ranges.stream().mapToLong(SegmentRange::lengthBytes).sum();
    if (pendingBytes >= maxPendingBytes
        || requestBytes > MAX_RESPONSE_BYTES
        || !ranges.stream().allMatch(SegmentServer::isValid)) {
      responder.accept(encoder.apply(new RangesResponse(List.of())));
      return;
    }
    pendingBytes += requestBytes;
    store.encodeRanges(
        ranges,
        contents -> encoder.apply(new RangesResponse(contents)),
        response -> {
          pendingBytes -= requestBytes;
          responder.accept(response);
        });
  }

  private static boolean isValid(SegmentRange range) {
    return range.position() >= 0 && range.getEndPosition() > range.position();
  }

  private void readByOffset(ReadByOffset request, Consumer<ReadResult> responder) {
    long offset = request.offset();
    if (offset < request.extent().id().baseOffset() || offset >= request.extent().endOffset()) {
      responder.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
    } else {
      store.readBatches(request.extent(), offset, request.maxBytes(), responder);
    }
  }

  private void readByTimestamp(ReadByTimestamp request, Consumer<ReadResult> responder) {
    if (request.timestamp() > request.extent().maxTimestamp()
        || request.extent().endOffset() == request.extent().id().baseOffset()) {
      responder.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
    } else {
      store.readBatchAtTimestamp(request.extent(), request.timestamp(), responder);
    }
  }
}
