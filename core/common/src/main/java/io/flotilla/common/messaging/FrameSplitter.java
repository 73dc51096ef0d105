package io.flotilla.common.messaging;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Carries a request or response above the transport's frame limit, such as the topology of very
 * many topics. Each part is a call of its own, and follows the response to the previous one, so the
 * parts never fill a connection's queue. Release 0.4 does not answer them.
 */
final class FrameSplitter {
  /** Bounds the memory in each direction. A further frame fails its call. */
  private static final int MAX_TRANSFER_COUNT = 2;

  private static final int MAX_TOTAL_BYTES = 1 << 30;
  private static final int PART_BYTES = 2 << 20;
  private static final long PART_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** {@code callId} is that of the whole frame's header. */
  record FrameId(String senderAddress, long callId) {}

  record Part(FrameId frameId, int totalBytes, int position, ByteBuffer bytes) {}

  record Receipt(boolean accepted) {}

  static final Endpoint<Part, Receipt> PART =
      Endpoint.create("frame-part", Lane.BULK, Part.class, Receipt.class);

  private final Messenger messenger;
  private final Scheduler scheduler;
  private final Map<FrameId, ByteBuffer> incompleteFrames = new HashMap<>();
  private int outgoingCount;

  FrameSplitter(Messenger messenger, Scheduler scheduler) {
    this.messenger = messenger;
    this.scheduler = scheduler;
  }

  /** {@code failureCallback} runs, now or later, unless the recipient has confirmed all parts. */
  void sendFrame(String address, FrameId frameId, byte[] frame, Runnable failureCallback) {
    if (outgoingCount == MAX_TRANSFER_COUNT) {
      failureCallback.run();
    } else {
      outgoingCount++;
      sendPart(address, frameId, ByteBuffer.wrap(frame), failureCallback);
    }
  }

  private void sendPart(
      String address, FrameId frameId, ByteBuffer frame, Runnable failureCallback) {
    int position = frame.position();
    int sizeBytes = Math.min(frame.remaining(), PART_BYTES);
    frame.position(position + sizeBytes);
    messenger.callAddress(
        address,
        PART,
        new Part(frameId, frame.capacity(), position, frame.slice(position, sizeBytes)),
        PART_TIMEOUT_NANOS,
        receipt -> {
          boolean accepted = receipt != null && receipt.accepted;
          if (accepted && frame.hasRemaining()) {
            sendPart(address, frameId, frame, failureCallback);
            return;
          }
          outgoingCount--;
          if (!accepted) {
            failureCallback.run();
          }
        });
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffers of incompleteFrames are allocated here.
  Receipt receivePart(Part part) {
    FrameId frameId = part.frameId;
    if (part.position == 0
        && part.totalBytes > 0
        && part.totalBytes <= MAX_TOTAL_BYTES
        && incompleteFrames.size() < MAX_TRANSFER_COUNT
        && messenger.expectsFrame(part.bytes)) {
      incompleteFrames.computeIfAbsent(frameId, _ -> ByteBuffer.allocate(part.totalBytes));
    }
    ByteBuffer frame = incompleteFrames.get(frameId);
    if (frame != null && part.position < frame.position()) {
      return new Receipt(/* accepted= */ true); // A duplicate.
    }
    if (frame == null
        || part.position > frame.position()
        || part.bytes.remaining() > frame.remaining()) {
      incompleteFrames.remove(frameId);
      return new Receipt(/* accepted= */ false);
    }
    int nextPosition = frame.put(part.bytes).position();
    if (frame.hasRemaining()) {
      scheduler.schedule(PART_TIMEOUT_NANOS, () -> discardIfStalled(frameId, nextPosition));
    } else {
      incompleteFrames.remove(frameId);
      scheduler.execute(() -> messenger.handleFrame(frameId.senderAddress, frame.array()));
    }
    return new Receipt(/* accepted= */ true);
  }

  private void discardIfStalled(FrameId frameId, int position) {
    incompleteFrames.computeIfPresent(
        frameId, (_, frame) -> frame.position() == position ? null : frame);
  }
}
