package io.flotilla.storage.segment;

/** Bytes of a segment. Codec-encodable. */
public record SegmentRange(SegmentId id, long position, int lengthBytes) {
  public long getEndPosition() {
    return position + lengthBytes;
  }
}
