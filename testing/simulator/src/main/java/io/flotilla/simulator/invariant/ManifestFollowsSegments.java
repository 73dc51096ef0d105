package io.flotilla.simulator.invariant;

import static java.util.Objects.requireNonNull;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentId;
import java.util.List;

/**
 * An intact disk has all bytes of the open segments that its manifests name. A repair from a peer
 * would otherwise hide a missing fsync.
 */
final class ManifestFollowsSegments implements Invariant {
  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    List<SegmentId> ids =
        requireNonNull(node.findNode()).getSegmentStore().listSegmentsIncompleteAtStart();
    if (!ids.isEmpty() && !node.hasDamagedDisk()) {
      throw new PromiseViolation(
          "Intact disk lacks the segments of a manifest",
          "nodeId=%d segmentIds=%s".formatted(node.getNodeId(), ids));
    }
  }
}
