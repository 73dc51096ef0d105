package io.flotilla.node.forward;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the forwarded appends and polls that a retired node has permitted with outdated users.
 * A removal of access succeeds without such a node if that is silent, and it can return afterwards.
 * A node in service can have such users too, after a start from an old data directory.
 */
public final class RetiredSenders {
  static final int MIN_FORMAT_VERSION = 5;

  private @Nullable AccessPolicy policy;
  private List<Integer> retiredNodeIds = List.of();

  /** The first version in which this node has seen the present users and revocations. */
  private long usersVersion;

  /** The version in which this process has last seen a user change or disappear, or 0. */
  private long removalVersion;

  private long topologyVersion;

  /** Must get each topology of the node before it confirms that. */
  public void applyTopology(Topology topology) {
    AccessPolicy newPolicy = topology.accessPolicy();
    if (policy == null
        || !newPolicy.usersByName().equals(policy.usersByName())
        || !newPolicy.getRevocations().equals(policy.getRevocations())) {
      usersVersion = topology.version();
      if (policy != null && mayRemoveAccess(policy, newPolicy)) {
        removalVersion = usersVersion;
      }
    }
    policy = newPolicy;
    topologyVersion = topology.version();
    retiredNodeIds = topology.retiredNodeIds();
  }

  private static boolean mayRemoveAccess(AccessPolicy previous, AccessPolicy next) {
    return !next.usersByName().entrySet().containsAll(previous.usersByName().entrySet())
        || !next.getRevocations().equals(previous.getRevocations());
  }

  long getRemovalVersion() {
    return removalVersion;
  }

  long getTopologyVersion() {
    return topologyVersion;
  }

  /**
   * {@code authorizingTopologyVersion} is 0 if the request needs no user, and below format version
   * 5. A sender that is not retired must have seen {@code requiredVersion}.
   */
  boolean hasOutdatedUsers(int nodeId, long authorizingTopologyVersion, long requiredVersion) {
    return authorizingTopologyVersion > 0
        && authorizingTopologyVersion < usersVersion
        && (authorizingTopologyVersion < requiredVersion || retiredNodeIds.contains(nodeId));
  }
}
