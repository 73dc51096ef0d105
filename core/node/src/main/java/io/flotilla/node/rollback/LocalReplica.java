package io.flotilla.node.rollback;

import io.flotilla.raft.Member;
import io.flotilla.raft.RaftReplica;

/** A replica whose disk is verified. */
public interface LocalReplica {
  int getGroupId();

  Member getMember();

  RaftReplica getRaft();

  /** Returns whether the replica has stopped, as after the detection of lost entries. */
  boolean isClosed();

  /** Schedules Raft's output for the end of the current burst. */
  void requestFlush();
}
