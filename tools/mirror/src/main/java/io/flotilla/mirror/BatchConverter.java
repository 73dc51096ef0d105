package io.flotilla.mirror;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Turns the batches of a fetch with {@code read_committed} into ones that Flotilla stores, at the
 * same offsets. Control records and aborted transactions become gaps. A batch keeps its compressed
 * bytes wherever it can.
 */
final class BatchConverter {
  /** No codec expands this much beyond the size limit of a batch. */
  private static final int MAX_UNCOMPRESSED_BYTES = RecordBatches.MAX_BATCH_BYTES / 4 * 3;

  private static final int MAX_GROWTH_FACTOR = 4;

  private final List<byte[]> batches = new ArrayList<>();
  private final List<OffsetRange> gaps = new ArrayList<>();
  private final PriorityQueue<AbortedTransaction> laterAborts =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  /** The parts of a divided batch can be far larger than the whole, which compresses better. */
  private final long maxEncodedBytes;

  private final boolean keepsEarlierRecords;
  private long encodedBytes;
  private long endOffset;

  /**
   * The source has no other committed record from the first offset up to {@code endOffset}.
   *
   * @param gaps in order, the offsets at which it has not even a marker or an aborted record, as
   *     after compaction
   */
  record Result(List<byte[]> batches, long endOffset, List<OffsetRange> gaps) {}

  private BatchConverter(long minOffset, long maxEncodedBytes, boolean keepsEarlierRecords) {
    this.keepsEarlierRecords = keepsEarlierRecords;
    endOffset = minOffset;
    this.maxEncodedBytes = maxEncodedBytes;
  }

  /**
   * Omits the records below {@code minOffset}, and can end before the fetch does. Throws a {@link
   * KafkaException} for bad ones.
   */
  static Result convertBatches(FetchResponseData.PartitionData data, long minOffset) {
    return convertBatches(data, minOffset, /* keepsEarlierRecords= */ false);
  }

  /** For a comparison instead of an import: the first batch can begin below {@code minOffset}. */
  static Result convertWholeBatches(FetchResponseData.PartitionData data, long minOffset) {
    return convertBatches(data, minOffset, /* keepsEarlierRecords= */ true);
  }

  private static Result convertBatches(
      FetchResponseData.PartitionData data, long minOffset, boolean keepsEarlierRecords) {
    var converter =
        new BatchConverter(
            minOffset,
            MAX_GROWTH_FACTOR * (long) FetchResponse.recordsSize(data),
            keepsEarlierRecords);
    converter.laterAborts.addAll(requireNonNullElse(data.abortedTransactions(), List.of()));
    for (MutableRecordBatch batch : ((MemoryRecords) FetchResponse.recordsOrFail(data)).batches()) {
      batch.ensureValid();
      if (!converter.hasCommittedRecords(batch)) {
        converter.coverOffsets(batch.baseOffset(), batch.nextOffset());
      } else if (batch.nextOffset() > converter.endOffset && !converter.addBatch(batch)) {
        break;
      }
    }
    return new Result(converter.batches, converter.endOffset, converter.gaps);
  }

  /** Must see each batch, in order. */
  private boolean hasCommittedRecords(RecordBatch batch) {
    while (!laterAborts.isEmpty() && laterAborts.element().firstOffset() <= batch.lastOffset()) {
      abortedProducerIds.add(laterAborts.remove().producerId());
    }
    if (batch.isControlBatch()) {
      Iterator<Record> markers = batch.iterator();
      if (markers.hasNext()
          && ControlRecordType.parse(markers.next().key()) == ControlRecordType.ABORT) {
        abortedProducerIds.remove(batch.producerId());
      }
      return false;
    }
    return !(batch.isTransactional() && abortedProducerIds.contains(batch.producerId()));
  }

  /** Returns false if the result is full before the end of {@code batch}. */
  private boolean addBatch(MutableRecordBatch batch) {
    if (batch instanceof DefaultRecordBatch current && tryCopyBatch(current)) {
      return true;
    }
    try (var records = new RecordStream(batch)) {
      boolean hasRecord = records.readNext();
      while (hasRecord && records.getOffset() < endOffset) {
        hasRecord = records.readNext();
      }
      while (hasRecord) {
        if (encodedBytes >= maxEncodedBytes) {
          return false;
        }
        hasRecord = encodeBatch(records, batch.compressionType());
      }
    } catch (IOException e) {
      throw RecordStream.createInvalidBatch(batch, e);
    }
    coverOffsets(batch.nextOffset(), batch.nextOffset());
    return true;
  }

  /** Another encoder can compress the same records worse, and so exceed the size limit. */
  private boolean tryCopyBatch(DefaultRecordBatch batch) {
    if ((batch.baseOffset() < endOffset && !keepsEarlierRecords)
        || batch.timestampType() != TimestampType.CREATE_TIME
        || batch.sizeInBytes() > RecordBatches.MAX_BATCH_BYTES) {
      return false;
    }
    List<OffsetRange> ranges = listRecordRanges(batch);
    if (ranges.isEmpty()
        || ranges.getFirst().startOffset() != batch.baseOffset()
        || ranges.getLast().endOffset() != batch.nextOffset()) {
      return false;
    }
    byte[] bytes = new byte[batch.sizeInBytes()];
    batch.writeTo(ByteBuffer.wrap(bytes));
    RecordBatches.clearFlagsAndProducer(bytes);
    batches.add(bytes);
    ranges.forEach(range -> coverOffsets(range.startOffset(), range.endOffset()));
    return true;
  }

  private static List<OffsetRange> listRecordRanges(DefaultRecordBatch batch) {
    if (batch.countOrNull() == batch.nextOffset() - batch.baseOffset()) {
      return List.of(new OffsetRange(batch.baseOffset(), batch.nextOffset()));
    }
    List<OffsetRange> ranges = new ArrayList<>();
    try (var records = new RecordStream(batch)) {
      while (records.readNext()) {
        addRange(ranges, records.getOffset(), records.getOffset() + 1);
      }
    } catch (IOException e) {
      throw RecordStream.createInvalidBatch(batch, e);
    }
    return ranges;
  }

  private static void addRange(List<OffsetRange> ranges, long startOffset, long endOffset) {
    boolean continuesLast = !ranges.isEmpty() && ranges.getLast().endOffset() == startOffset;
    ranges.add(
        new OffsetRange(
            continuesLast ? ranges.removeLast().startOffset() : startOffset, endOffset));
  }

  /**
   * Encodes the current record and some further ones, and returns whether {@code records} has more.
   * The batch begins and ends with a record, because old consumers stall on others. Kafka's builder
   * would refuse negative timestamps, which its brokers store.
   */
  private boolean encodeBatch(RecordStream records, CompressionType codec) throws IOException {
    long baseOffset = records.getOffset();
    long baseTimestamp = Math.max(records.getTimestamp(), RecordBatch.NO_TIMESTAMP);
    long maxTimestamp = Long.MIN_VALUE;
    int recordCount = 0;
    long recordBytes = 0;
    boolean hasRecord;
    var encoded = new ByteBufferOutputStream(2 * RecordBatches.HEADER_BYTES);
    encoded.position(RecordBatches.HEADER_BYTES);
    try (var output =
        new DataOutputStream(
            Compression.of(codec).build().wrapForOutput(encoded, RecordBatch.MAGIC_VALUE_V2))) {
      do {
        coverOffsets(records.getOffset(), records.getOffset() + 1);
        long timestampDelta = records.getTimestamp() - baseTimestamp;
        int offsetDelta = Math.toIntExact(records.getOffset() - baseOffset);
        recordBytes += DefaultRecord.MAX_RECORD_OVERHEAD + records.getRemainingBodyBytes();
        ByteUtils.writeVarint(
            Byte.BYTES
                + ByteUtils.sizeOfVarlong(timestampDelta)
                + ByteUtils.sizeOfVarint(offsetDelta)
                + records.getRemainingBodyBytes(),
            output);
        output.write(0); // The attributes.
        ByteUtils.writeVarlong(timestampDelta, output);
        ByteUtils.writeVarint(offsetDelta, output);
        while (records.getRemainingBodyBytes() > 0) {
          records.transferChunk(output);
          checkSize(encoded, baseOffset);
        }
        maxTimestamp = Math.max(maxTimestamp, records.getTimestamp());
        recordCount++;
        hasRecord = records.readNext();
      } while (hasRecord
          && recordBytes + records.getRemainingBodyBytes() <= MAX_UNCOMPRESSED_BYTES);
    }
    checkSize(encoded, baseOffset);
    byte[] bytes = Arrays.copyOf(encoded.buffer().array(), encoded.position());
    DefaultRecordBatch.writeHeader(
        ByteBuffer.wrap(bytes),
        baseOffset,
        Math.toIntExact(endOffset - 1 - baseOffset),
        bytes.length,
        RecordBatch.MAGIC_VALUE_V2,
        codec,
        TimestampType.CREATE_TIME,
        baseTimestamp,
        maxTimestamp,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        recordCount);
    batches.add(bytes);
    encodedBytes += bytes.length;
    return hasRecord;
  }

  private static void checkSize(ByteBufferOutputStream encoded, long offset) {
    if (encoded.position() > RecordBatches.MAX_BATCH_BYTES) {
      throw new RecordTooLargeException(
          "the record at offset %d exceeds Flotilla's limit of %d bytes"
              .formatted(offset, RecordBatches.MAX_BATCH_BYTES));
    }
  }

  /** The source has a record or a marker at each of these offsets. */
  private void coverOffsets(long startOffset, long newEndOffset) {
    if (startOffset > endOffset) {
      addRange(gaps, /* startOffset= */ endOffset, /* endOffset= */ startOffset);
    }
    endOffset = Math.max(endOffset, newEndOffset);
  }
}
