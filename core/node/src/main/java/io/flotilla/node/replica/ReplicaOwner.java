package io.flotilla.node.replica;

import io.flotilla.raft.Lifecycle;

/** What a {@link Replica} requests from the host that drives it. */
public interface ReplicaOwner {
  /** Has {@code replica} flushed at the end of the current burst. */
  void requestFlush(Replica replica);

  /** Reports that a leadership or a configuration has changed. */
  void notifyChange();

  /** Returns whether the disk is behind, so that no more appends should enter {@code replica}. */
  boolean isOverloaded(Replica replica);

  /** Returns whether {@code replica} drops its leader's appends, for overload or lack of space. */
  boolean refusesEntries(Replica replica);

  /** Starts to copy the group's state to {@code replica}, unless such a copy is running. */
  void startCatchUp(Replica replica, int leaderNodeId);

  /** Reports that the Raft state of {@code replica} has stopped with {@code lifecycle}. */
  void handleStop(Replica replica, Lifecycle lifecycle);
}
