package io.flotilla.bench.history;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of the contents of history blocks, as specified in docs/development/benchmarking.md.
 */
final class HistoryFormat {
  /** "FLOTHIS" and the format version. */
  static final long MAGIC = 0x464C4F5448495301L;

  static final int MAX_BLOCK_BYTES = 32 << 20;
  private static final HistoryEvent.Outcome[] OUTCOMES = HistoryEvent.Outcome.values();
  private static final int PROBE_TYPE = 3;
  private static final int SEEK_TYPE = 4;
  private static final int READ_TYPE = 5;
  private static final int READER_FAILURE_TYPE = 6;

  private HistoryFormat() {}

  static int computeChecksum(ByteBuffer block) {
    return Payload.computeChecksum(block);
  }

  static void writeHeader(ByteBuf output, HistoryHeader header) {
    output.writeLong(header.processId());
    writeVarints(output, header.partitionsPerTopic(), header.topics().size());
    header.topics().forEach(topic -> writeString(output, topic));
  }

  static HistoryHeader readHeader(ByteBuffer input) {
    long processId = input.getLong();
    int partitionsPerTopic = readInt(input);
    List<String> topics = new ArrayList<>();
    for (int remaining = readInt(input); remaining > 0; remaining--) {
      topics.add(readString(input));
    }
    return new HistoryHeader(processId, topics, partitionsPerTopic);
  }

  @SuppressWarnings("EnumOrdinal") // Outcome documents that its order is fixed.
  static void writeEvent(ByteBuf output, HistoryEvent event) {
    switch (event) {
      case HistoryEvent.Append append ->
          writeVarints(
              output,
              append.outcome().ordinal(),
              append.partition(),
              append.sequence(),
              append.scheduledMicros(),
              append.sentMicros() - append.scheduledMicros(),
              append.completedMicros() - append.sentMicros(),
              append.offset());
      case HistoryEvent.Probe probe ->
          writeVarints(
              output,
              PROBE_TYPE,
              probe.partition(),
              probe.startMicros(),
              probe.endMicros(),
              probe.endOffset());
      case HistoryEvent.Seek seek ->
          writeVarints(output, SEEK_TYPE, seek.partition(), seek.reader(), seek.offset());
      case HistoryEvent.Read read ->
          writeVarints(
              output,
              READ_TYPE,
              read.partition(),
              read.reader(),
              read.startOffset(),
              read.recordCount(),
              read.digest());
      case HistoryEvent.ReaderFailure failure -> {
        writeVarints(output, READER_FAILURE_TYPE, failure.partition(), failure.reader());
        writeString(output, failure.reason());
      }
    }
  }

  static HistoryEvent readEvent(ByteBuffer input) {
    int type = readInt(input);
    int partition = readInt(input);
    return switch (type) {
      case 0, 1, 2 -> readAppend(input, partition, OUTCOMES[type]);
      case PROBE_TYPE ->
          new HistoryEvent.Probe(
              partition, readVarint(input), readVarint(input), readVarint(input));
      case SEEK_TYPE -> new HistoryEvent.Seek(partition, readInt(input), readVarint(input));
      case READ_TYPE ->
          new HistoryEvent.Read(
              partition, readInt(input), readVarint(input), readInt(input), readVarint(input));
      case READER_FAILURE_TYPE ->
          new HistoryEvent.ReaderFailure(partition, readInt(input), readString(input));
      default -> throw new IllegalArgumentException("Unknown history event: type=" + type);
    };
  }

  private static HistoryEvent readAppend(
      ByteBuffer input, int partition, HistoryEvent.Outcome outcome) {
    long sequence = readVarint(input);
    long scheduledMicros = readVarint(input);
    long sentMicros = scheduledMicros + readVarint(input);
    long completedMicros = sentMicros + readVarint(input);
    return new HistoryEvent.Append(
        partition,
        outcome,
        sequence,
        scheduledMicros,
        sentMicros,
        completedMicros,
        readVarint(input));
  }

  private static void writeString(ByteBuf output, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    writeVarints(output, bytes.length);
    output.writeBytes(bytes);
  }

  private static String readString(ByteBuffer input) {
    byte[] bytes = new byte[readInt(input)];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static void writeVarints(ByteBuf output, long... values) {
    for (long value : values) {
      long remaining = value;
      for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
        output.writeByte((int) remaining | 0x80);
      }
      output.writeByte((int) remaining);
    }
  }

  private static int readInt(ByteBuffer input) {
    return Math.toIntExact(readVarint(input));
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
