package io.flotilla.mirror;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Builds the response of a fetch. The value of each record is its offset, unless one is given. */
final class SourceLog {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final List<AbortedTransaction> aborts = new ArrayList<>();
  private long endOffset;

  SourceLog addRecords(long... offsets) {
    return addBatch(Compression.NONE, TimestampType.CREATE_TIME, -1, null, offsets);
  }

  SourceLog addTransactionalRecords(long producerId, long... offsets) {
    return addBatch(
        Compression.gzip().build(), TimestampType.CREATE_TIME, producerId, null, offsets);
  }

  SourceLog addBatch(
      Compression codec, TimestampType type, long producerId, byte[] value, long... offsets) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(100),
            RecordBatch.MAGIC_VALUE_V2,
            codec,
            type,
            offsets[0],
            /* logAppendTime= */ 777,
            producerId,
            /* producerEpoch= */ (short) 0,
            /* baseSequence= */ 0,
            /* isTransactional= */ producerId >= 0,
            /* partitionLeaderEpoch= */ 0);
    for (long offset : offsets) {
      builder.appendWithOffset(offset, 1, null, value == null ? new byte[] {(byte) offset} : value);
    }
    return addBytes(builder.build());
  }

  SourceLog addRecord(long offset, SimpleRecord record) {
    return addBytes(MemoryRecords.withRecords(offset, Compression.NONE, record));
  }

  static List<Record> listRecords(byte[] batches) {
    return Utils.toList(MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).records());
  }

  static MirroredPartition createPartition(Map<String, String> settings) {
    Topic topic =
        new Topic("auth", UUID.randomUUID(), new int[] {9})
            .withConfiguration(Retention.FOREVER, settings);
    var partition =
        new MirroredPartition(
            new SourceTopic("auth", new Uuid(1, 1), new UUID(1, 1), List.of()), topic, 0);
    partition.updateSettings(topic, System.nanoTime());
    return partition;
  }

  SourceLog addCommit(long producerId) {
    return addMarker(producerId, ControlRecordType.COMMIT);
  }

  SourceLog addAbort(long producerId, long firstOffset) {
    aborts.add(new AbortedTransaction().setProducerId(producerId).setFirstOffset(firstOffset));
    return addMarker(producerId, ControlRecordType.ABORT);
  }

  FetchResponseData.PartitionData createResponse() {
    return new FetchResponseData.PartitionData()
        .setLogStartOffset(0)
        .setLastStableOffset(endOffset)
        .setHighWatermark(endOffset)
        .setAbortedTransactions(aborts)
        .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(bytes.toByteArray())));
  }

  private SourceLog addMarker(long producerId, ControlRecordType type) {
    return addBytes(
        MemoryRecords.withEndTransactionMarker(
            endOffset, 1, 0, producerId, (short) 0, new EndTransactionMarker(type, 0)));
  }

  private SourceLog addBytes(MemoryRecords records) {
    bytes.writeBytes(Utils.toArray(records.buffer()));
    endOffset = records.firstBatch().nextOffset();
    return this;
  }
}
