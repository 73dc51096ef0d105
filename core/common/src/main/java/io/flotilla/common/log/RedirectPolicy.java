package io.flotilla.common.log;

import java.util.OptionalLong;

/** Decides when one client connection is sent to another node. Called on the node thread. */
public interface RedirectPolicy {
  /**
   * Returns whether a request for {@code partitionId} gets {@link LogError#NOT_LEADER} instead of
   * being forwarded. Called when the request arrives, so earlier requests are still forwarded.
   */
  boolean shouldRedirect(int partitionId);

  /**
   * Returns a key, equal on all nodes, for a client without sequences that can turn to the real
   * leader while its appends are being forwarded. Only the previous leader forwards them, and those
   * that would be out of order get {@link LogError#FENCED_LEADER_EPOCH}.
   */
  default OptionalLong findSwitchingClientKey() {
    return OptionalLong.empty();
  }

  /** Called before a request fails because the leader {@code nodeId} has not responded. */
  default void recordUnreachableLeader(int nodeId) {}
}
