package io.flotilla.node.persistence;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.partition.GroupState;
import io.flotilla.storage.segment.CopiedFiles;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the segments of a data directory that can be a backup with its manifests. In the backup
 * of a running node, either can be ahead of the other. All methods block.
 */
final class RestoredSegments {
  private final SegmentStore store;
  private final List<Manifest> manifests;
  private @Nullable CopiedFiles files;

  RestoredSegments(SegmentStore store, List<Manifest> manifests) {
    this.store = store;
    this.manifests = manifests;
  }

  /** Makes all intact bytes of the files part of the store. Only the first call reads them. */
  CopiedFiles scanFiles() throws IOException {
    if (files == null) {
      files = CopiedFiles.scanFiles(store, collectNamedLengths(manifests).keySet());
    }
    return files;
  }

  /**
   * Describes a segment that lacks bytes of its manifest, or returns null. The other backups can
   * lack them too, and only a recovery can continue a partition with a gap.
   */
  @Nullable String findIncompleteSegment() throws IOException {
    CopiedFiles scanned = scanFiles();
    for (Manifest manifest : manifests) {
      for (SegmentExtent segment : StateSegments.listStoredSegments(decodeState(manifest))) {
        long intactLength = scanned.getIntactLength(segment.id());
        if (intactLength < segment.sizeBytes()) {
          return "A segment of a backup lacks bytes: segmentId=%s intactLength=%d sizeBytes=%d"
              .formatted(segment.id(), intactLength, segment.sizeBytes());
        }
      }
    }
    return null;
  }

  /**
   * Takes the bytes out of the store that neither {@code replayedManifests} nor {@code registry}
   * names. They can be ahead of the logs of all backups, and the store would then take them for the
   * new appends at their offsets. Those that a log has are written again.
   */
  void setAsideSurplus(List<Manifest> replayedManifests, Registry registry) throws IOException {
    CopiedFiles scanned = scanFiles();
    Map<SegmentId, Long> keptLengths = collectNamedLengths(replayedManifests);
    registry.listRetainedSegments().forEach(id -> keptLengths.putIfAbsent(id, Long.MAX_VALUE));
    scanned.setAsideSurplus(keptLengths);
  }

  private Map<SegmentId, Long> collectNamedLengths(List<Manifest> namingManifests) {
    Map<SegmentId, Long> lengths = new LinkedHashMap<>();
    for (Manifest manifest : namingManifests) {
      if (manifest.groupId() != Topology.CATALOG_GROUP_ID) {
        StateSegments.listSurvivorSegments(decodeState(manifest), manifest.raftState().entries())
            .forEach(segment -> lengths.merge(segment.id(), segment.sizeBytes(), Math::max));
      }
    }
    return lengths;
  }

  /** The catalog has no segments, like an empty data group. */
  private GroupState decodeState(Manifest manifest) {
    return new GroupState(
        manifest.groupId(),
        store,
        manifest.groupId() == Topology.CATALOG_GROUP_ID ? new byte[0] : manifest.snapshot());
  }
}
