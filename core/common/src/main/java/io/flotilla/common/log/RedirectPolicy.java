package io.flotilla.common.log;

/** Decides when one client connection is sent to another node. Called on the node thread. */
public interface RedirectPolicy {
  /**
   * Returns whether a request for {@code partitionId} gets {@link LogError#NOT_LEADER} instead of
   * being forwarded. Called when the request arrives, so earlier requests are still forwarded.
   */
  boolean shouldRedirect(int partitionId);

  /** Called before a request fails because the leader {@code nodeId} has not responded. */
  default void recordUnreachableLeader(int nodeId) {}
}
