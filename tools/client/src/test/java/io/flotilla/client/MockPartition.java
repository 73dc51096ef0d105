package io.flotilla.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A partition of a {@link MockCluster}, with the sequence checks of a real server. */
final class MockPartition {
  final List<RecordBatch> batches = new ArrayList<>();
  final List<MemoryRecords> encodedBatches = new ArrayList<>();
  int leaderId;
  int leaderEpoch = 1;
  long startOffset;
  long endOffset;
  int maxBatchBytes = Integer.MAX_VALUE;

  ProduceResponseData.PartitionProduceResponse appendBatch(MemoryRecords records) {
    var result = new ProduceResponseData.PartitionProduceResponse();
    var batch = records.batches().iterator().next();
    batch.ensureValid();
    if (batch.sizeInBytes() > maxBatchBytes) {
      return result.setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
    }
    List<RecordBatch> retained =
        batches.reversed().stream()
            .filter(
                stored ->
                    stored.producerId() == batch.producerId()
                        && stored.producerEpoch() == batch.producerEpoch())
            .limit(5)
            .toList();
    for (RecordBatch stored : retained) {
      if (stored.baseSequence() == batch.baseSequence() && stored.checksum() == batch.checksum()) {
        return result.setBaseOffset(stored.baseOffset());
      }
    }
    if (batch.baseSequence() != (retained.isEmpty() ? 0 : retained.getFirst().lastSequence() + 1)) {
      return result.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    }
    result.setBaseOffset(endOffset);
    endOffset += batch.countOrNull();
    batch.setLastOffset(endOffset - 1);
    batch.setPartitionLeaderEpoch(leaderEpoch);
    batches.add(batch);
    encodedBatches.add(records);
    return result;
  }

  void appendValue(String value) {
    var record = new SimpleRecord(value.getBytes(StandardCharsets.UTF_8));
    appendBatch(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 1000 + endOffset, (short) 0, 0, record));
  }

  void dropLastBatch() {
    endOffset = batches.removeLast().baseOffset();
    encodedBatches.removeLast();
  }

  /** Returns only the batch that holds {@code offset}, so that readers need many requests. */
  MemoryRecords readBatch(long offset) {
    return IntStream.range(0, batches.size())
        .filter(index -> batches.get(index).lastOffset() >= offset)
        .mapToObj(encodedBatches::get)
        .findFirst()
        .orElse(MemoryRecords.EMPTY);
  }

  List<String> listValues() {
    List<String> values = new ArrayList<>();
    batches.forEach(
        batch ->
            batch.forEach(
                record -> values.add(StandardCharsets.UTF_8.decode(record.value()).toString())));
    return values;
  }
}
