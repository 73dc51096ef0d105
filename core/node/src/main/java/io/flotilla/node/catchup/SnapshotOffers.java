package io.flotilla.node.catchup;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.transfer.SegmentTransfer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the snapshots that a node serves. Appends copy the producer state that a
 * capture refers to, so only one capture exists at a time. A repeated request replaces the waiting
 * request and the offered snapshot of the same receiver. No capture begins while the offered
 * snapshots exceed their budget; its receiver repeats the request after a timeout.
 */
final class SnapshotOffers {
  record Receiver(int nodeId, int groupId) {}

  interface OfferCallback {
    void handleOffer(long blobId, int sizeBytes);
  }

  /**
   * {@code completion} completes a capture and calls back. {@code encoding} turns it into a blob.
   */
  record PendingOffer(
      Consumer<Runnable> completion, IoExecutor.IoTask<byte[]> encoding, OfferCallback callback) {}

  private final IoExecutor encoder;
  private final SegmentTransfer transfer;
  private final long budgetBytes;
  private final SequencedMap<Receiver, Supplier<@Nullable PendingOffer>> requests =
      new LinkedHashMap<>();
  private final Map<Receiver, Long> blobIds = new HashMap<>();
  private boolean encoding;

  SnapshotOffers(IoExecutor encoder, SegmentTransfer transfer, long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.encoder = encoder;
    this.transfer = transfer;
  }

  /**
   * {@code capture} runs after all earlier ones are encoded, and returns null if it has no state.
   */
  void requestOffer(Receiver receiver, Supplier<@Nullable PendingOffer> capture) {
    if (isBudgetExhausted()) {
      withdrawOffer(receiver);
    }
    requests.put(receiver, capture);
    startNextCapture();
  }

  private void startNextCapture() {
    while (!encoding && !requests.isEmpty() && !isBudgetExhausted()) {
      var request = requests.pollFirstEntry();
      PendingOffer offer = request.getValue().get();
      if (offer != null) {
        encoding = true;
        offer.completion.accept(
            () ->
                encoder.submit(
                    offer.encoding, blob -> offerBlob(request.getKey(), blob, offer.callback)));
      }
    }
  }

  private boolean isBudgetExhausted() {
    return transfer.getOfferedBytes() >= budgetBytes;
  }

  private void withdrawOffer(Receiver receiver) {
    Long blobId = blobIds.remove(receiver);
    if (blobId != null) {
      transfer.withdrawBlob(blobId);
    }
  }

  private void offerBlob(Receiver receiver, byte[] blob, OfferCallback callback) {
    long blobId = transfer.offerBlob(blob);
    withdrawOffer(receiver);
    blobIds.put(receiver, blobId);
    callback.handleOffer(blobId, blob.length);
    encoding = false;
    startNextCapture();
  }
}
