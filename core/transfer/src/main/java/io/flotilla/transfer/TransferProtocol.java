package io.flotilla.transfer;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentRange;
import java.nio.ByteBuffer;
import java.util.List;

/** The peer messages of this module. The receiver of data always asks for it. */
final class TransferProtocol {
  record RangesRequest(List<SegmentRange> ranges) {}

  /** One buffer per range, empty if the source lacks it. No buffers if the source is overloaded. */
  record RangesResponse(List<ByteBuffer> contents) {}

  /** A read of batches from {@code offset}. */
  record ReadByOffset(SegmentExtent extent, long offset, int maxBytes) {}

  record ReadByTimestamp(SegmentExtent extent, long timestamp) {}

  record BlobRequest(long blobId, int position, int lengthBytes) {}

  /** {@code bytes} is empty if the blob is unknown or has no such range. */
  record BlobResponse(ByteBuffer bytes) {}

  record ProbeResponse(long fsyncLatencyNanos) {}

  static final Endpoint<RangesRequest, RangesResponse> READ_RANGES =
      Endpoint.create("transfer.ranges", Lane.BULK, RangesRequest.class, RangesResponse.class);
  static final Endpoint<ReadByOffset, ReadResult> READ_BY_OFFSET =
      Endpoint.create("transfer.read", Lane.BULK, ReadByOffset.class, ReadResult.class);
  static final Endpoint<ReadByTimestamp, ReadResult> READ_BY_TIMESTAMP =
      Endpoint.create("transfer.timestamp", Lane.BULK, ReadByTimestamp.class, ReadResult.class);
  static final Endpoint<BlobRequest, BlobResponse> READ_BLOB =
      Endpoint.create("transfer.blob", Lane.BULK, BlobRequest.class, BlobResponse.class);
  static final Endpoint<Endpoint.Empty, ProbeResponse> PROBE =
      Endpoint.create("transfer.probe", Lane.CONTROL, Endpoint.Empty.class, ProbeResponse.class);

  /** Tells a source that it sent corrupt bytes of an extent. */
  static final Endpoint<SegmentExtent, Endpoint.Empty> REPORT_CORRUPTION =
      Endpoint.createOneWay("transfer.corruption", Lane.BULK, SegmentExtent.class);

  private TransferProtocol() {}
}
