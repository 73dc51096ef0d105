package io.flotilla.transfer;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.transfer.TransferProtocol.RangesRequest;
import io.flotilla.transfer.TransferProtocol.RangesResponse;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one range in several paced requests. A range can be verified only as a whole, but in one
 * response it would occupy a slow link for so long that foreground messages queue behind it.
 */
final class SplitRead {
  private final DownloadScheduler downloads;
  private final int nodeId;
  private final SegmentRange range;
  private final Messenger.Callback<RangesResponse> callback;
  private final byte[] content;
  private int requestedBytes;
  private int receivedBytes;
  private boolean ended;

  /** {@code callback} gets the response to a single request for {@code range}, or null. */
  SplitRead(
      DownloadScheduler downloads,
      int nodeId,
      SegmentRange range,
      Messenger.Callback<RangesResponse> callback) {
    this.downloads = downloads;
    this.nodeId = nodeId;
    this.range = range;
    this.callback = callback;
    content = new byte[range.lengthBytes()];
  }

  int getNodeId() {
    return nodeId;
  }

  boolean hasUnrequestedBytes() {
    return !ended && requestedBytes < content.length;
  }

  int getReceivedBytes() {
    return receivedBytes;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Passes null to the callback, unless that has run. */
  void failRead() {
    if (!ended) {
      ended = true;
      callback.handleResponse(null);
    }
  }

  /** Requests the next part. The remaining bytes are divided evenly, so that no part is tiny. */
  void sendRequest() {
    int startIndex = requestedBytes;
    int remainingBytes = content.length - startIndex;
    int partBytes = remainingBytes / Math.max(1, remainingBytes / downloads.getChunkBytes(nodeId));
    requestedBytes += partBytes;
    SegmentRange part = new SegmentRange(range.id(), range.position() + startIndex, partBytes);
    downloads.call(
        nodeId,
        TransferProtocol.READ_RANGES,
        new RangesRequest(List.of(part)),
        partBytes,
        response -> handleResponse(startIndex, partBytes, response));
  }

  private void handleResponse(int startIndex, int partBytes, @Nullable RangesResponse response) {
    if (ended) {
      return;
    }
    if (response == null
        || response.contents().size() != 1
        || response.contents().getFirst().remaining() != partBytes) {
      failRead();
      return;
    }
    response.contents().getFirst().get(content, startIndex, partBytes);
    receivedBytes += partBytes;
    if (receivedBytes == content.length) {
      ended = true;
      callback.handleResponse(new RangesResponse(List.of(ByteBuffer.wrap(content))));
    }
  }
}
