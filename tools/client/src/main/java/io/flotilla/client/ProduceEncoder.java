package io.flotilla.client;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a Produce request with one uncompressed v2 batch directly into a socket buffer. */
final class ProduceEncoder {
  /** The first version with leader hints. */
  static final short VERSION = 10;

  private static final int SERVER_TIMEOUT_MILLIS = 30_000;
  private static final int BATCH_HEADER_BYTES = 61;

  /** The base offset and the length field, which the batch length excludes. */
  private static final int BATCH_PREFIX_BYTES = 12;

  private static final int MAX_REQUEST_FIELD_BYTES = 32;
  private static final int MAX_RECORD_FIELD_BYTES = 16;

  record Contents(
      long producerId,
      short producerEpoch,
      int baseSequence,
      long timestampMillis,
      List<PendingAppend> appends) {
    Partition getPartition() {
      return appends.getFirst().partition();
    }
  }

  private ProduceEncoder() {}

  static int computeMaxRecordBytes(byte[] value) {
    return MAX_RECORD_FIELD_BYTES + value.length;
  }

  static int computeMaxOverheadBytes(Contents contents) {
    return MAX_REQUEST_FIELD_BYTES
        + contents.getPartition().encodedTopic.length
        + BATCH_HEADER_BYTES;
  }

  static void writeRequestBody(ByteBuf output, Contents contents) {
    Partition partition = contents.getPartition();
    int batchBytes = BATCH_HEADER_BYTES;
    for (int index = 0; index < contents.appends().size(); index++) {
      int bodyBytes = computeRecordBodyBytes(index, contents.appends().get(index).value());
      batchBytes += computeVarintBytes(bodyBytes << 1) + bodyBytes;
    }
    // Compact strings, arrays and records store their length plus one; zero means null.
    output.writeByte(0); // Transactional ID.
    output.writeShort(-1).writeInt(SERVER_TIMEOUT_MILLIS); // acks=all.
    output.writeByte(2); // One topic.
    writeVarint(output, partition.encodedTopic.length + 1);
    output.writeBytes(partition.encodedTopic);
    output.writeByte(2).writeInt(partition.getIndex()); // One partition.
    writeVarint(output, batchBytes + 1);
    writeBatch(output, contents, batchBytes);
    output.writeMedium(0); // No tagged fields in the partition, the topic or the request.
  }

  private static void writeBatch(ByteBuf output, Contents contents, int batchBytes) {
    int recordCount = contents.appends().size();
    output.writeLong(0).writeInt(batchBytes - BATCH_PREFIX_BYTES);
    output.writeInt(-1).writeByte(2); // Leader epoch and magic.
    int checksumPosition = output.writerIndex();
    output.writeInt(0).writeShort(0).writeInt(recordCount - 1); // CRC, attributes, last delta.
    output.writeLong(contents.timestampMillis()).writeLong(contents.timestampMillis());
    output.writeLong(contents.producerId()).writeShort(contents.producerEpoch());
    output.writeInt(contents.baseSequence()).writeInt(recordCount);
    for (int index = 0; index < recordCount; index++) {
      writeRecord(output, index, contents.appends().get(index).value());
    }
    int coveredPosition = checksumPosition + Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(
        output.internalNioBuffer(coveredPosition, output.writerIndex() - coveredPosition));
    output.setInt(checksumPosition, (int) checksum.getValue());
  }

  /** Record fields are zigzag varints: a non-negative n is stored as 2n, and -1 as 1. */
  private static void writeRecord(ByteBuf output, int offsetDelta, byte[] value) {
    writeVarint(output, computeRecordBodyBytes(offsetDelta, value) << 1);
    output.writeShort(0); // Attributes and timestamp delta.
    writeVarint(output, offsetDelta << 1);
    output.writeByte(1); // Null key.
    writeVarint(output, value.length << 1);
    output.writeBytes(value).writeByte(0); // No headers.
  }

  private static int computeRecordBodyBytes(int offsetDelta, byte[] value) {
    return 4
        + computeVarintBytes(offsetDelta << 1)
        + computeVarintBytes(value.length << 1)
        + value.length;
  }

  private static int computeVarintBytes(int value) {
    return (38 - Integer.numberOfLeadingZeros(value | 1)) / 7;
  }

  private static void writeVarint(ByteBuf output, int value) {
    int remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      output.writeByte(remaining | 0x80);
    }
    output.writeByte(remaining);
  }
}
