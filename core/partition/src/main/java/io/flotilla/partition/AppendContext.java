package io.flotilla.partition;

import io.flotilla.storage.segment.SegmentStore;

/** What the batches of one {@link AppendCommand} share. */
record AppendContext(
    long term, long clockMillis, int segmentBytes, SegmentStore store, GroupListener listener) {}
