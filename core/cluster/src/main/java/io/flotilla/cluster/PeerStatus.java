package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;

import io.flotilla.cluster.protocol.NodeInfo;

/**
 * What a process tells others during discovery.
 *
 * @param clusterId {@link Messenger#NO_CLUSTER} if the node has never joined a cluster
 * @param joined false while a node that knows its cluster ID is still rejoining
 */
record PeerStatus(
    NodeInfo node,
    long clusterId,
    boolean joined,
    long processId,
    long uptimeNanos,
    long topologyVersion) {

  /** Of two processes with one node ID, a member wins against a non-member, or else the older. */
  boolean isDuplicateOf(PeerStatus other) {
    return node.nodeId() == other.node.nodeId()
        && !node.peerAddress().equals(other.node.peerAddress())
        && (clusterId == NO_CLUSTER || clusterId == other.clusterId)
        && (joined == other.joined ? uptimeNanos < other.uptimeNanos : other.joined);
  }
}
