package io.flotilla.common.log;

import java.util.Set;

/**
 * The lasting losses of contact between nodes, by which clients are directed to other nodes.
 *
 * @param isolated whether the local node reaches no majority of the catalog's members, and none of
 *     its voters knows a leader
 * @param offlineNodeIds the nodes that such a majority does not hear, and that lead no partition
 * @param accessPolicyExpired whether the local node has been isolated, and has heard no other node,
 *     for 30 s. It then serves no partition, and can have missed the deletion of a user
 * @param contactPending whether no check since the start has shown that the node is not isolated
 */
public record Connectivity(
    boolean isolated,
    Set<Integer> offlineNodeIds,
    boolean accessPolicyExpired,
    boolean contactPending) {
  public static final Connectivity COMPLETE = new Connectivity(false, Set.of());
  public static final Connectivity INITIAL =
      new Connectivity(false, Set.of(), false, /* contactPending= */ true);

  public Connectivity(boolean isolated, Set<Integer> offlineNodeIds) {
    this(isolated, offlineNodeIds, /* accessPolicyExpired= */ false);
  }

  public Connectivity(boolean isolated, Set<Integer> offlineNodeIds, boolean accessPolicyExpired) {
    this(isolated, offlineNodeIds, accessPolicyExpired, /* contactPending= */ false);
  }

  public boolean mayBeIsolated() {
    return isolated || contactPending;
  }
}
