package io.flotilla.cluster.protocol;

import java.util.function.Consumer;

/** A local replica as its {@link StateMachine} uses it, on the node thread. */
public interface ReplicatedLog {
  /** Returns whether the state machine is between startLeading and stopLeading. */
  boolean isLeading();

  /** Returns the node ID of the leader, or {@link GroupResponse#NO_LEADER}. */
  int getLeaderNodeId();

  long getTerm();

  /**
   * Proposes {@code command}. {@code callback} gets true directly after the command was applied
   * locally, or false, possibly at once, if it was refused or its outcome is unknown.
   */
  void propose(byte[] command, Consumer<Boolean> callback);

  /**
   * Passes true to {@code callback} once the state machine reflects everything that was committed
   * before this call (ReadIndex), or false if the replica does not lead.
   */
  void confirmRead(Consumer<Boolean> callback);
}
