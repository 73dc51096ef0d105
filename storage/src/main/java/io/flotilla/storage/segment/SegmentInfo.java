package io.flotilla.storage.segment;

/** A closed segment. Its last {@code footerBytes} have the CRC-32C {@code footerCrc}. */
public record SegmentInfo(
    SegmentId id, long endOffset, long sizeBytes, long maxTimestamp, int footerBytes, int footerCrc)
    implements SegmentExtent {
  public long getFooterPosition() {
    return sizeBytes - footerBytes;
  }
}
