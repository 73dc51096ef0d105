package io.flotilla.raft;

import org.jspecify.annotations.Nullable;

/** The state that a replica has only in one role. {@link RoleMachine} lists the transitions. */
sealed interface RoleState permits FollowerState, CandidateState, LeaderState {
  Role getRole();

  @Nullable Member getLeader();

  /** Queues the messages that the inputs since the last flush call for. */
  void prepareFlush();
}
