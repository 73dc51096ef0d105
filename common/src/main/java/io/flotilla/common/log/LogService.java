package io.flotilla.common.log;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The data interface of a node. Methods are called on the node thread and callbacks run on it,
 * exactly once, possibly before the method returns. Every request completes in bounded time.
 */
public interface LogService {
  /** As an expected leader epoch: skips the check. */
  int ANY_LEADER_EPOCH = -1;

  /** Receives the outcome of an append. */
  interface AppendCallback {
    /** {@code baseOffset} is -1 unless {@code error} is NONE; {@code startOffset} -1 if unknown. */
    void completeAppend(LogError error, long baseOffset, long startOffset, @Nullable Route route);
  }

  /** The bounds of a partition. {@code endOffset} is exclusive. Offsets are -1 after an error. */
  record Offsets(LogError error, long startOffset, long endOffset, @Nullable Route route) {}

  /**
   * Appends one validated record batch. Appends to a partition take offsets in the order of the
   * calls. The service owns {@code batch} afterwards.
   */
  void append(int partitionId, byte[] batch, AppendCallback callback);

  /** Returns bounds that include every append acknowledged before this call. */
  void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<Offsets> callback);

  LogReader openReader();

  /** Returns a producer ID that the cluster never issued before, or none if unavailable. */
  void allocateProducerId(Consumer<OptionalLong> callback);
}
