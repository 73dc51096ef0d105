package io.flotilla.cluster.protocol;

import java.util.function.Supplier;

/** What a replica applies its group's log to. Called on the node thread. */
public interface StateMachine {
  /** Applies a committed command. Equal logs must lead to equal states on all replicas. */
  void applyCommand(long index, long term, byte[] command);

  /** Fixes the current state. The supplier encodes it later, on another thread. */
  Supplier<byte[]> captureSnapshot();

  /** Replaces the state by a snapshot. A new group starts without this call. */
  void restoreSnapshot(byte[] snapshot);

  /** The local replica leads and has applied every entry of earlier terms. */
  void startLeading();

  /** Follows {@link #startLeading}, after all pending proposals and reads have failed. */
  void stopLeading();

  /** The replica is deleted. No call follows. */
  void close();
}
