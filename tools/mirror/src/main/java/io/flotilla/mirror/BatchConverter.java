package io.flotilla.mirror;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Turns the batches of a fetch with {@code read_committed} into ones that Flotilla stores, at the
 * same offsets. Control records and aborted transactions become gaps. A batch keeps its compressed
 * bytes wherever it can.
 */
final class BatchConverter {
  /** No codec expands this much beyond the size limit of a batch. */
  private static final int MAX_UNCOMPRESSED_BYTES = RecordBatches.MAX_BATCH_BYTES / 4 * 3;

  private final long minOffset;
  private final List<byte[]> batches = new ArrayList<>();
  private final PriorityQueue<AbortedTransaction> laterAborts =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  /** The source has no other committed record from the first offset up to {@code endOffset}. */
  record Result(List<byte[]> batches, long endOffset) {}

  private BatchConverter(long minOffset) {
    this.minOffset = minOffset;
  }

  /** Omits the records below {@code minOffset}. Throws a {@link KafkaException} for bad ones. */
  static Result convertBatches(FetchResponseData.PartitionData data, long minOffset) {
    var converter = new BatchConverter(minOffset);
    converter.laterAborts.addAll(requireNonNullElse(data.abortedTransactions(), List.of()));
    long endOffset = minOffset;
    for (MutableRecordBatch batch : ((MemoryRecords) FetchResponse.recordsOrFail(data)).batches()) {
      batch.ensureValid();
      if (converter.hasCommittedRecords(batch) && batch.nextOffset() > minOffset) {
        converter.addBatch(batch);
      }
      endOffset = Math.max(endOffset, batch.nextOffset());
    }
    return new Result(converter.batches, endOffset);
  }

  static List<Record> listRecords(byte[] batch) {
    return Utils.toList(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records());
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

  private void addBatch(MutableRecordBatch batch) {
    if (batch instanceof DefaultRecordBatch current
        && current.baseOffset() >= minOffset
        && current.countOrNull() == current.nextOffset() - current.baseOffset()
        && current.timestampType() == TimestampType.CREATE_TIME
        && current.sizeInBytes() <= RecordBatches.MAX_BATCH_BYTES) {
      byte[] bytes = new byte[current.sizeInBytes()];
      current.writeTo(ByteBuffer.wrap(bytes));
      RecordBatches.clearFlagsAndProducer(bytes);
      batches.add(bytes);
      return;
    }
    // Each new batch begins and ends with a record, because old consumers stall on others.
    List<Record> records = new ArrayList<>();
    long sizeBytes = 0;
    for (Record record : batch) {
      if (record.offset() < minOffset) {
        continue;
      }
      if (sizeBytes + record.sizeInBytes() > MAX_UNCOMPRESSED_BYTES) {
        encodeBatch(records, batch.compressionType());
        records.clear();
        sizeBytes = 0;
      }
      records.add(record);
      sizeBytes += record.sizeInBytes();
    }
    encodeBatch(records, batch.compressionType());
  }

  private void encodeBatch(List<Record> records, CompressionType codec) {
    if (records.isEmpty()) {
      return;
    }
    long baseOffset = records.getFirst().offset();
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(RecordBatches.HEADER_BYTES),
            Compression.of(codec).build(),
            TimestampType.CREATE_TIME,
            baseOffset);
    records.forEach(record -> builder.appendWithOffset(record.offset(), record));
    byte[] bytes = Utils.toArray(builder.build().buffer());
    if (bytes.length > RecordBatches.MAX_BATCH_BYTES) {
      throw new RecordTooLargeException(
          "the record at offset %d takes %d bytes, and Flotilla's limit is %d"
              .formatted(baseOffset, bytes.length, RecordBatches.MAX_BATCH_BYTES));
    }
    batches.add(bytes);
  }
}
