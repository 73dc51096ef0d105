package io.flotilla.partition;

import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;

/**
 * Consecutive segments that a group keeps after sealing a partition, until they are released.
 *
 * @param holderEpoch the ownership epoch that the seal ended
 */
public record HistoryRange(int holderGroupId, int holderEpoch, List<SegmentInfo> segments) {}
