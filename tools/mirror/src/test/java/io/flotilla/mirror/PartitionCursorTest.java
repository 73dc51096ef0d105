package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;

/** The target has the record at offset 4, and then a gap up to offset 7. */
final class PartitionCursorTest {
  private final MirroredPartition partition =
      new MirroredPartition(
          new SourceTopic("auth", Uuid.randomUuid(), UUID.randomUUID(), 1, Map.of()),
          new Topic("auth", UUID.randomUUID(), new int[] {9}),
          0);
  private final PartitionCursor cursor =
      new PartitionCursor(partition, Optional.of(1), 7, findTail());

  @Test
  void copyContinuesAfterSourceShowsLastRecord() {
    SourceLog log = new SourceLog().addRecords(3, 4).addCommit(1).addRecords(7, 8);
    assertThat(cursor.createFetch(100).fetchOffset).isEqualTo(7);
    assertThat(cursor.createImports(log.createResponse())).isEmpty();
    cursor.reportProgress(0);
    assertThat(partition.getEndOffset()).isNegative();
    assertThat(cursor.createFetch(100).fetchOffset).isEqualTo(4);

    BatchImport batchImport = cursor.createImports(log.createResponse()).getFirst();

    assertThat(batchImport.expectedEndOffset()).isEqualTo(7);
    assertThat(batchImport.endOffset()).isEqualTo(9);
    assertThat(BatchConverter.listRecords(batchImport.batches()))
        .extracting(Record::offset)
        .containsExactly(7L, 8L);
  }

  @Test
  void otherRecordAtLastOffsetIsRefused() {
    partition.setCompacted(true);
    assertRefusal(
        new SourceLog()
            .addBatch(Compression.NONE, TimestampType.CREATE_TIME, -1, new byte[] {99}, 4)
            .addRecords(7));
  }

  @Test
  void recordInMirroredGapIsRefused() {
    assertRefusal(new SourceLog().addRecords(4, 5, 6, 7));
  }

  @Test
  void lostRecordIsRefused() {
    assertRefusal(new SourceLog().addRecords(500));
  }

  @Test
  void compactedRecordIsNoLoss() {
    partition.setCompacted(true);
    assertThat(fetchTwice(new SourceLog().addRecords(500)).getFirst().endOffset()).isEqualTo(501);
  }

  @Test
  void missingOffsetIsRefused() {
    assertThatThrownBy(() -> cursor.handleMissingOffset(0))
        .hasMessageContaining("ends below offset 7");
    assertThatThrownBy(() -> cursor.handleMissingOffset(8))
        .hasMessageContaining("deleted the records from offset 7");
  }

  private void assertRefusal(SourceLog log) {
    assertThatThrownBy(() -> fetchTwice(log))
        .hasMessageContaining("auth:0 of the source was truncated");
  }

  private List<BatchImport> fetchTwice(SourceLog log) {
    assertThat(cursor.createImports(log.createResponse())).isEmpty();
    return cursor.createImports(log.createResponse());
  }

  private static TailSearch.Tail findTail() {
    byte[] batch =
        BatchConverter.convertBatches(new SourceLog().addRecords(3, 4).createResponse(), 0)
            .batches()
            .getFirst();
    var search = new TailSearch(9, 7);
    while (!search.isComplete()) {
      byte[] batches =
          search.getPosition().offset() < 5 ? batch : RecordBatches.createEmptyBatch(6, 1);
      search.handleData(new BackupResponse.PartitionData(9, 0, 7, batches));
    }
    return search.findTail();
  }
}
