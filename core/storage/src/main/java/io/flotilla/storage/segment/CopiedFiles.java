package io.flotilla.storage.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconciles a store with files that can have been copied from a running node, so that each of them
 * and the inventory have a different age. All methods block, and must precede all writes, syncs and
 * deletions of the store.
 */
public final class CopiedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopiedFiles.class);

  private final SegmentStore store;
  private final SegmentFiles files;
  private final Map<SegmentId, Long> intactLengths = new HashMap<>();

  private CopiedFiles(SegmentStore store) {
    this.store = store;
    files = store.getFiles();
  }

  /**
   * Adds the intact bytes that the inventory lacks to {@code store}, and records a pending repair
   * of each segment that has fewer than the inventory says.
   *
   * @param namedIds the segments that the manifests name. The name of a file lacks its branch.
   */
  public static CopiedFiles scanFiles(SegmentStore store, Collection<SegmentId> namedIds)
      throws IOException {
    var copiedFiles = new CopiedFiles(store);
    List<StoredSegment> segments = new ArrayList<>(store.listStoredSegments());
    segments.addAll(copiedFiles.identifyUnlistedFiles(namedIds));
    copiedFiles.extendSegments(segments);
    return copiedFiles;
  }

  /** Returns the length of the bytes of {@code id} that precede any missing or damaged one. */
  public long getIntactLength(SegmentId id) {
    return intactLengths.getOrDefault(id, 0L);
  }

  /**
   * Moves the bytes beyond {@code keptLengths}, and the segments that have no such length, to files
   * that the store ignores.
   */
  public void setAsideSurplus(Map<SegmentId, Long> keptLengths) throws IOException {
    List<StoredSegment> surplusSegments = new ArrayList<>();
    List<Inventory.Entry> shortenedEntries = new ArrayList<>();
    for (StoredSegment segment : store.listStoredSegments()) {
      long keptLength = keptLengths.getOrDefault(segment.id, 0L);
      if (segment.getLength() > keptLength) {
        String path = files.setAsideSuffix(segment, keptLength);
        LOGGER.warn(
            "A segment has bytes that no manifest names, which are set aside: segmentId={} position={} path={}",
            segment.id,
            keptLength,
            path);
        surplusSegments.add(segment);
        if (keptLength > 0) {
          shortenedEntries.add(new Inventory.Entry(segment.id, segment.fileId, keptLength));
        }
      }
    }
    store.replaceEntries(surplusSegments, shortenedEntries);
  }

  /** A segment that no manifest names is on the latest branch of its partition. */
  private List<StoredSegment> identifyUnlistedFiles(Collection<SegmentId> namedIds)
      throws IOException {
    Map<Integer, Long> latestBranchIds = new HashMap<>();
    Map<SegmentId, SegmentId> missingIdsByName = new HashMap<>();
    for (SegmentId id : namedIds) {
      if (!id.isSparse()) {
        latestBranchIds.merge(id.partitionId(), id.branchId(), Math::max);
      }
      if (store.getLength(id) == 0) {
        missingIdsByName.put(new SegmentId(id.partitionId(), id.baseOffset()), id);
      }
    }
    Map<SegmentId, StoredSegment> segments = new LinkedHashMap<>();
    for (String name : store.getInventory().listUnlistedNames()) {
      Inventory.Entry entry = SegmentFiles.parseName(name);
      if (entry == null) {
        continue;
      }
      int partitionId = entry.id().partitionId();
      SegmentId id =
          missingIdsByName.getOrDefault(
              entry.id(),
              new SegmentId(
                  partitionId,
                  entry.id().baseOffset(),
                  latestBranchIds.getOrDefault(partitionId, 0L)));
      if (store.getLength(id) == 0) {
        segments.merge(
            id,
            store.createSegment(new Inventory.Entry(id, entry.fileId(), 0)),
            (first, second) -> first.fileId > second.fileId ? first : second);
      }
    }
    return List.copyOf(segments.values());
  }

  private void extendSegments(List<StoredSegment> segments) throws IOException {
    List<StoredSegment> extendedSegments = new ArrayList<>();
    List<Inventory.Entry> entries = new ArrayList<>();
    List<SegmentId> damagedIds = new ArrayList<>();
    for (StoredSegment segment : segments) {
      long intactLength = FileScan.findIntactLength(files, segment);
      intactLengths.put(segment.id, intactLength);
      if (intactLength > segment.getLength()) {
        extendedSegments.add(segment);
        entries.add(new Inventory.Entry(segment.id, segment.fileId, intactLength));
      } else if (intactLength < segment.getLength()) {
        damagedIds.add(segment.id);
      }
    }
    store.addPendingRepairs(damagedIds);
    files.sync(extendedSegments);
    store.replaceEntries(List.of(), entries);
  }
}
