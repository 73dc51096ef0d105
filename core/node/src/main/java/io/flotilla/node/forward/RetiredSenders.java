package io.flotilla.node.forward;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the forwarded appends and polls that a retired node has permitted with outdated users.
 * A removal of access succeeds without such a node if that is silent, and it can return afterwards.
 */
public final class RetiredSenders {
  static final int MIN_FORMAT_VERSION = 5;

  private @Nullable AccessPolicy policy;
  private List<Integer> retiredNodeIds = List.of();

  /** The first version in which this node has seen the present users and revocations. */
  private long usersVersion;

  private long topologyVersion;

  /** Must get each topology of the node before it confirms that. */
  public void applyTopology(Topology topology) {
    AccessPolicy newPolicy = topology.accessPolicy();
    if (policy == null
        || !newPolicy.usersByName().equals(policy.usersByName())
        || !newPolicy.getRevocations().equals(policy.getRevocations())) {
      usersVersion = topology.version();
    }
    policy = newPolicy;
    topologyVersion = topology.version();
    retiredNodeIds = topology.retiredNodeIds();
  }

  long getTopologyVersion() {
    return topologyVersion;
  }

  /**
   * {@code authorizingTopologyVersion} is 0 if the request needs no user, and below format version
   * 5.
   */
  boolean hasOutdatedUsers(int nodeId, long authorizingTopologyVersion) {
    return authorizingTopologyVersion > 0
        && authorizingTopologyVersion < usersVersion
        && retiredNodeIds.contains(nodeId);
  }
}
