package io.flotilla.transfer;

import io.flotilla.transfer.TransferProtocol.BlobRequest;
import io.flotilla.transfer.TransferProtocol.BlobResponse;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Pulls one offered blob into memory. */
final class BlobDownload implements PacedDownload {
  private static final int MAX_TIMEOUTS_WITHOUT_PROGRESS = 3;

  private final TransferContext context;
  private final int nodeId;
  private final long blobId;
  private final int sizeBytes;
  private final BlobCallback callback;
  private final ArrayDeque<BlobRequest> failedRequests = new ArrayDeque<>();
  private byte[] blob = new byte[0];
  private int requestedBytes;
  private int receivedBytes;
  private long nextRequestNanos;

  /** The time at which the first request failed since the last response. */
  private @Nullable Long failingSinceNanos;

  private boolean finished;

  BlobDownload(
      TransferContext context, int nodeId, long blobId, int sizeBytes, BlobCallback callback) {
    this.context = context;
    this.nodeId = nodeId;
    this.blobId = blobId;
    this.sizeBytes = sizeBytes;
    this.callback = callback;
    this.nextRequestNanos = context.scheduler().getNanoTime();
  }

  void start() {
    // Zeroing hundreds of megabytes would stall the node thread.
    context
        .executor()
        .submit(
            () -> new byte[sizeBytes],
            allocated -> {
              blob = allocated;
              if (sizeBytes == 0) {
                finish(blob);
              } else if (!finished) {
                context.downloads().addDownload(this, Priority.REPAIR);
              }
            });
  }

  @Override
  public void cancel() {
    finished = true;
    context.downloads().removeDownload(this);
  }

  @Override
  public long getRemainingBytes() {
    return (long) sizeBytes - receivedBytes;
  }

  @Override
  public boolean hasUnrequestedBytes() {
    return !failedRequests.isEmpty() || requestedBytes < sizeBytes;
  }

  @Override
  public boolean sendRequest() {
    if (nextRequestNanos - context.scheduler().getNanoTime() > 0
        || !context.downloads().isSourceReady(nodeId)) {
      return false;
    }
    BlobRequest request =
        failedRequests.isEmpty()
            ? createNextRequest(context.downloads().getChunkBytes(nodeId))
            : failedRequests.remove();
    context
        .downloads()
        .call(
            nodeId,
            TransferProtocol.READ_BLOB,
            request,
            request.lengthBytes(),
            response -> handleResponse(request, response));
    return true;
  }

  private BlobRequest createNextRequest(int chunkBytes) {
    BlobRequest request =
        new BlobRequest(blobId, requestedBytes, Math.min(chunkBytes, sizeBytes - requestedBytes));
    requestedBytes += request.lengthBytes();
    return request;
  }

  private void handleResponse(BlobRequest request, @Nullable BlobResponse response) {
    if (response == null) {
      handleFailure(request);
    } else if (response.bytes().remaining() != request.lengthBytes()) {
      finish(null);
    } else {
      failingSinceNanos = null;
      response.bytes().get(blob, request.position(), request.lengthBytes());
      receivedBytes += request.lengthBytes();
      context.downloads().addReceivedBytes(request.lengthBytes());
      if (receivedBytes == sizeBytes) {
        finish(blob);
      }
    }
  }

  private void handleFailure(BlobRequest request) {
    long nowNanos = context.scheduler().getNanoTime();
    if (failingSinceNanos == null) {
      failingSinceNanos = nowNanos;
    }
    if (nowNanos - failingSinceNanos
        >= MAX_TIMEOUTS_WITHOUT_PROGRESS * context.options().requestTimeoutNanos()) {
      finish(null);
    } else {
      failedRequests.add(request);
      nextRequestNanos = nowNanos + context.options().retryDelayNanos();
    }
  }

  private void finish(byte @Nullable [] result) {
    if (!finished) {
      cancel();
      callback.handleBlob(result);
    }
  }
}
