package io.flotilla.transfer;

import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.transfer.TransferProtocol.BlobRequest;
import io.flotilla.transfer.TransferProtocol.BlobResponse;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The offered blobs of a node. */
final class BlobServer {
  private static final class Offer {
    final byte[] blob;
    long lastUseNanos;

    Offer(byte[] blob, long nowNanos) {
      this.blob = blob;
      this.lastUseNanos = nowNanos;
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long expiryNanos;
  private final Map<Long, Offer> offers = new HashMap<>();

  BlobServer(NodeRuntime runtime, TransferOptions options) {
    this.scheduler = runtime.getScheduler();
    this.random = runtime.getRandom();
    this.expiryNanos = options.blobExpiryNanos();
  }

  long offerBlob(byte[] blob) {
    // Random, so that a download never continues with a blob of a later process.
    long blobId = random.nextLong();
    offers.put(blobId, new Offer(blob, scheduler.getNanoTime()));
    expireIfUnused(blobId);
    return blobId;
  }

  long getOfferedBytes() {
    return offers.values().stream().mapToLong(offer -> offer.blob.length).sum();
  }

  void withdrawBlob(long blobId) {
    offers.remove(blobId);
  }

  BlobResponse readRange(BlobRequest request) {
    Offer offer = offers.get(request.blobId());
    int position = request.position();
    if (offer == null
        || position < 0
        || request.lengthBytes() < 0
        || request.lengthBytes() > offer.blob.length - position) {
      return new BlobResponse(ByteBuffer.allocate(0));
    }
    offer.lastUseNanos = scheduler.getNanoTime();
    return new BlobResponse(ByteBuffer.wrap(offer.blob, position, request.lengthBytes()));
  }

  /** The timer refers only to the ID, so that it does not retain a withdrawn blob. */
  private void expireIfUnused(long blobId) {
    Offer offer = offers.get(blobId);
    if (offer == null) {
      return;
    }
    long remainingNanos = offer.lastUseNanos + expiryNanos - scheduler.getNanoTime();
    if (remainingNanos > 0) {
      scheduler.schedule(remainingNanos, () -> expireIfUnused(blobId));
    } else {
      offers.remove(blobId);
    }
  }
}
