package io.flotilla.node.replica;

import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the damage of a missing or truncated file, at a start, to what that file held. A segment
 * holds no vote and no unapplied entry, so its replica keeps its membership. A manifest holds those
 * of one replica, which the controller replaces.
 */
final class FileRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRepair.class);

  private FileRepair() {}

  /** Lets each log continue at the end of its open segments, without waiting for a peer. Blocks. */
  static void restoreOpenSegments(SegmentStore store, List<Manifest> manifests) throws IOException {
    Map<SegmentId, Long> lengths = new LinkedHashMap<>();
    for (Manifest manifest : manifests) {
      manifest.openSegmentBytes().forEach((id, length) -> lengths.merge(id, length, Math::max));
    }
    store.restoreLengths(lengths);
  }

  /** {@code host} has added its recovered replicas, and has deleted no segment yet. */
  static void startRepairs(
      SegmentStore store, ReplicaHost host, Map<Integer, Long> lostReplicaIds) {
    host.getVerifier().addSegments(store.listPendingRepairs());
    // Only the lost manifests could tell which of these segments belong to which group.
    List<SegmentId> retainedIds =
        lostReplicaIds.isEmpty() ? List.of() : host.getCheckpointer().listUnreferencedSegments();
    host.getVerifier().addSegments(retainedIds);
    lostReplicaIds.forEach(
        (groupId, replicaId) -> {
          LOGGER.warn(
              "A manifest is missing or corrupt, and its replica will be rebuilt: groupId={} replicaId={}",
              groupId,
              replicaId);
          host.getCheckpointer().publishDeletion(groupId, replicaId, null, retainedIds, () -> {});
        });
  }
}
