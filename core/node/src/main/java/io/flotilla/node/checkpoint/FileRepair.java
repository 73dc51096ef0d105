package io.flotilla.node.checkpoint;

import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the damage of a missing or truncated file, at a start, to what that file held. A segment
 * holds no vote and no unapplied entry, so its replica keeps its membership. A manifest holds those
 * of one replica, which the controller replaces.
 */
public final class FileRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRepair.class);

  private FileRepair() {}

  /** {@code checkpointer} tracks the recovered replicas, and has deleted no segment yet. */
  public static void startRepairs(
      SegmentStore store,
      Checkpointer checkpointer,
      ReuseVerifier verifier,
      Map<Integer, Long> lostReplicaIds) {
    verifier.addSegments(store.listPendingRepairs());
    // Only the lost manifests could tell which of these segments belong to which group.
    List<SegmentId> retainedIds =
        lostReplicaIds.isEmpty() ? List.of() : checkpointer.listUnreferencedSegments();
    verifier.addSegments(retainedIds);
    lostReplicaIds.forEach(
        (groupId, replicaId) -> {
          LOGGER.warn(
              "A manifest is missing or corrupt, and its replica will be rebuilt: groupId={} replicaId={}",
              groupId,
              replicaId);
          checkpointer.publishDeletion(groupId, replicaId, null, retainedIds, () -> {});
        });
  }
}
