package io.flotilla.node.integrity;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Verifies the bytes that a move or a learner finds in the store and so does not download, because
 * other copies are deleted once it reports them. They belong to another local replica, an earlier
 * ownership or an earlier process. A node scans one segment at a time.
 */
public final class CopyVerifier {
  private record Scan(SegmentExtent segment, long sequence, long coveredBytes) {}

  private final Scheduler scheduler;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final ReuseVerifier reuseVerifier;

  /** The running scan is first. */
  private final SequencedMap<SegmentId, Scan> scans = new LinkedHashMap<>();

  public CopyVerifier(
      Scheduler scheduler,
      SegmentStore store,
      SegmentTransfer transfer,
      ReuseVerifier reuseVerifier) {
    this.scheduler = scheduler;
    this.store = store;
    this.transfer = transfer;
    this.reuseVerifier = reuseVerifier;
  }

  /**
   * Returns the stored bytes of {@code segment} that are under repair, or that were neither written
   * nor verified since the store's {@code startSequence}. Starts the scan that they need.
   */
  public long requestVerification(SegmentExtent segment, long startSequence) {
    long length = store.getLength(segment.id());
    long storedBytes = Math.min(length, segment.sizeBytes());
    if (transfer.isRepairing(segment.id()) || reuseVerifier.getUnverifiedBytes(segment) > 0) {
      return storedBytes;
    }
    if (storedBytes == 0 || store.isVerifiedSince(segment, startSequence)) {
      return 0;
    }
    if (length >= segment.sizeBytes() && !scans.containsKey(segment.id())) {
      // Later appends come from the log, so the scan of an open segment need not be repeated.
      long coveredBytes = length == segment.sizeBytes() ? Long.MAX_VALUE : segment.sizeBytes();
      scans.put(segment.id(), new Scan(segment, store.advanceVerificationSequence(), coveredBytes));
      if (scans.size() == 1) {
        startFirstScan();
      }
    }
    return storedBytes;
  }

  private void startFirstScan() {
    Scan scan = scans.firstEntry().getValue();
    SegmentScan.scanSegment(
        scheduler,
        store,
        scan.segment,
        SegmentScan.HALF_DUTY_CYCLE,
        intact -> {
          if (intact) {
            store.recordVerification(scan.segment.id(), scan.sequence, scan.coveredBytes);
          }
          scans.pollFirstEntry();
          if (!scans.isEmpty()) {
            startFirstScan();
          }
        });
  }
}
