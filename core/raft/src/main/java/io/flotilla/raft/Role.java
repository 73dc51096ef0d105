package io.flotilla.raft;

/**
 * The Raft role of a replica. A learner is a follower that the configuration lists as a learner.
 */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
