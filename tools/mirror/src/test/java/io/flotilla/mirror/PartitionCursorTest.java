package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;

/** The target has the record at offset 4, and then a gap up to offset 7. */
final class PartitionCursorTest {
  private static final SourceTopic.Leader LEADER = new SourceTopic.Leader(null, Optional.of(1));

  private MirroredPartition partition = SourceLog.createPartition(Map.of());
  private PartitionCursor cursor = createCursor();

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
    assertThat(SourceLog.listRecords(batchImport.batches()))
        .extracting(Record::offset)
        .containsExactly(7L, 8L);
  }

  @Test
  void otherRecordAtLastOffsetIsRefused() {
    compactTopic();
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
    compactTopic();
    partition.recordEmptyCopy(System.nanoTime());
    assertThat(fetchTwice(new SourceLog().addRecords(500)).getFirst().endOffset()).isEqualTo(501);
  }

  @Test
  void recordInGapOfRecoveryIsRefused() {
    compactTopic();
    assertRefusal(new SourceLog().addRecords(500_000_000_000L));
  }

  @Test
  void openTransactionCountsAsLag() {
    var data = new SourceLog().addRecords(3, 4).addCommit(1).addCommit(2).createResponse();
    data.setHighWatermark(1000);
    cursor.createImports(data);
    cursor.createImports(data);
    cursor.reportProgress(System.nanoTime());

    assertThat(partition.getOffsetLag()).isEqualTo(993);
    assertThat(partition.findLagMillis()).isNull();
  }

  @Test
  void copyWithoutRecordsRefusesOtherStartOffset() {
    var empty = new PartitionCursor(partition, LEADER, new TargetLogs.LogEnd(0, 0, null));
    assertThatThrownBy(() -> empty.handleMissingOffset(60))
        .hasMessageContaining("deleted the records from offset 0");
    var expired = new PartitionCursor(partition, LEADER, new TargetLogs.LogEnd(7, 7, null));
    assertThatThrownBy(() -> expired.createImports(new SourceLog().addRecords(7).createResponse()))
        .hasMessageContaining("below the mirrored start offset 7");
  }

  @Test
  void copyWithoutRecordsContinuesAfterSourceShowsLastDeletedBatch() {
    cursor = createCursorAfterDeletion();
    SourceLog log = new SourceLog().addRecords(5, 6).addRecords(7);
    assertThat(cursor.createImports(log.createResponse())).isEmpty();
    cursor.reportProgress(0);
    assertThat(partition.getEndOffset()).isNegative();
    assertThat(cursor.createFetch(100).fetchOffset).isEqualTo(5);

    assertThat(
            SourceLog.listRecords(cursor.createImports(log.createResponse()).getFirst().batches()))
        .extracting(Record::offset)
        .containsExactly(7L);
  }

  @Test
  void copyWithoutRecordsRefusesOtherBatchAtDeletedOffsets() {
    cursor = createCursorAfterDeletion();
    assertRefusal(
        new SourceLog()
            .addBatch(Compression.NONE, TimestampType.CREATE_TIME, -1, new byte[] {99}, 5, 6)
            .addRecords(7));
  }

  @Test
  void earlierStartOfSourceFailsOnlyCopyThatHasDeletedMoreThanItsSource() {
    for (long importedStartOffset : new long[] {3, 2}) {
      var bounds = new ImportedBounds(importedStartOffset, -1, 0);
      cursor =
          new PartitionCursor(
              partition, LEADER, new TargetLogs.LogEnd(3, 7, findLogEnd().tail(), bounds));
      cursor.createImports(new SourceLog().addRecords(7).createResponse());
      Map<String, String> failuresByName = new HashMap<>();
      partition.addMissingStart(failuresByName);
      assertThat(failuresByName.containsKey("auth")).isEqualTo(importedStartOffset < 3);
    }
  }

  private PartitionCursor createCursorAfterDeletion() {
    byte[] batch =
        BatchConverter.convertBatches(new SourceLog().addRecords(5, 6).createResponse(), 5)
            .batches()
            .getFirst();
    ImportedBounds bounds =
        ImportedBounds.NONE
            .addImport(new BatchImport(9, 5, 0, 7, batch))
            .addImport(new BatchImport(9, 7, 7, 7, new byte[0]));
    return new PartitionCursor(partition, LEADER, new TargetLogs.LogEnd(7, 7, null, bounds));
  }

  @Test
  void missingOffsetIsRefused() {
    assertThatThrownBy(() -> cursor.handleMissingOffset(0))
        .hasMessageContaining("ends below offset 7");
    assertThatThrownBy(() -> cursor.handleMissingOffset(8))
        .hasMessageContaining("deleted the records from offset 7");
  }

  private void compactTopic() {
    partition = SourceLog.createPartition(Map.of("cleanup.policy", "compact"));
    cursor = createCursor();
  }

  private PartitionCursor createCursor() {
    return new PartitionCursor(partition, LEADER, findLogEnd());
  }

  private void assertRefusal(SourceLog log) {
    assertThatThrownBy(() -> fetchTwice(log))
        .hasMessageContaining("auth:0 of the source was truncated");
  }

  private List<BatchImport> fetchTwice(SourceLog log) {
    assertThat(cursor.createImports(log.createResponse())).isEmpty();
    return cursor.createImports(log.createResponse());
  }

  private static TargetLogs.LogEnd findLogEnd() {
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
    return search.getLogEnd();
  }
}
