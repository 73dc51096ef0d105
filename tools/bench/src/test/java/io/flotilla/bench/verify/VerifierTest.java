package io.flotilla.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.history.HistoryHeader;
import io.flotilla.bench.history.HistoryWriter;
import io.flotilla.bench.history.Payload;
import io.flotilla.bench.history.ReadRecorder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes one thing in a correct run and expects exactly the resulting violations. */
final class VerifierTest {
  private static final long PROCESS_ID = 77;
  private static final long SKIPPED_OFFSET_PROCESS_ID = -1;

  @TempDir Path directory;
  private final List<List<byte[]>> log = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<HistoryEvent> events = new ArrayList<>();
  private final List<byte[]> records = log.getFirst();
  private final ReadRecorder reader = new ReadRecorder(0, events::add);
  private Duration maxLatency;

  /** The offsets that the log skips after its first four records. */
  private long gapLength;

  private PartitionShare share = PartitionShare.ALL;

  /** Append n is stored at offset n of partition 0 and runs from 100n to 100n + 50 us. */
  @BeforeEach
  void recordCorrectRun() {
    for (int sequence = 0; sequence < 4; sequence++) {
      records.add(createValue(PROCESS_ID, sequence));
      events.add(createAppend(HistoryEvent.Outcome.ACKNOWLEDGED, sequence, sequence));
    }
  }

  @Test
  void passesACorrectRunWithReadersProbesFailedAppendsAndForeignRecords() throws IOException {
    events.add(createAppend(HistoryEvent.Outcome.REFUSED, 4, 0));
    events.add(createAppend(HistoryEvent.Outcome.UNKNOWN, 5, 0));
    events.add(createAppend(HistoryEvent.Outcome.UNKNOWN, 6, 0));
    records.addAll(List.of(createValue(PROCESS_ID, 6), createValue(99, 0), new byte[3]));
    events.add(new HistoryEvent.Probe(0, 140, 160, 1));
    events.add(new HistoryEvent.Probe(0, 140, 160, 2));
    recordReads(0, 1, 2, 3, 4, 5, 6);
    assertThat(verifyFiles(writeHistory(PROCESS_ID, events)))
        .isEqualTo(new VerificationReport(true, 1, 0, 2, 4, 1, 2, 7, 2, 7, 2, 0.05, List.of()));
  }

  @Test
  void detectsALostRecordAtTheEnd() throws IOException {
    records.removeLast();
    assertViolations(Violation.LOST_APPEND);
    assertThat(verifyFiles(writeHistory(PROCESS_ID, events)).formatText())
        .contains(
            "append 3 of 77.history was acknowledged at bench:0 offset 3 but is not in the log [0, 3)",
            "FAILED");
  }

  @Test
  void detectsALostRecordWhoseOffsetWasReused() throws IOException {
    records.set(1, createValue(99, 1));
    assertViolations(Violation.LOST_APPEND);
  }

  @Test
  void detectsADuplicatedRecord() throws IOException {
    records.add(records.getLast());
    assertViolations(Violation.DUPLICATE_RECORD);
  }

  @Test
  void detectsADuplicateInAnotherPartition() throws IOException {
    log.getLast().add(records.getFirst());
    assertViolations(Violation.DUPLICATE_RECORD);
  }

  @Test
  void dividesThePartitionsAndTheirViolationsAmongProcesses() throws IOException {
    int firstShareIndex = Math.floorMod("bench".hashCode(), 2);
    share = new PartitionShare(1 - firstShareIndex, 2);
    assertViolations();
    log.getLast().add(records.removeLast());
    assertViolations(Violation.UNEXPECTED_RECORD);
    share = new PartitionShare(firstShareIndex, 2);
    assertViolations(Violation.LOST_APPEND);
  }

  @Test
  void detectsAnUnknownOutcomeThatIsStoredTwice() throws IOException {
    events.add(createAppend(HistoryEvent.Outcome.UNKNOWN, 4, 0));
    records.addAll(Collections.nCopies(2, createValue(PROCESS_ID, 4)));
    assertViolations(Violation.DUPLICATE_RECORD);
  }

  @Test
  void detectsRecordsThatWereReorderedAfterTheirAcknowledgment() throws IOException {
    Collections.swap(records, 1, 2);
    assertViolations(Violation.WRONG_OFFSET);
  }

  @Test
  void detectsAcknowledgedOffsetsAgainstRealTime() throws IOException {
    Collections.swap(records, 1, 2);
    events.set(1, createAppend(HistoryEvent.Outcome.ACKNOWLEDGED, 1, 2));
    events.set(2, createAppend(HistoryEvent.Outcome.ACKNOWLEDGED, 2, 1));
    assertViolations(Violation.REAL_TIME_ORDER);
  }

  @Test
  void detectsReorderedConcurrentAppendsOfOneProducer() throws IOException {
    for (int sequence : new int[] {6, 4}) {
      events.add(
          new HistoryEvent.Append(
              0, HistoryEvent.Outcome.ACKNOWLEDGED, sequence, 900, 900, 990, records.size()));
      records.add(createValue(PROCESS_ID, sequence));
    }
    assertViolations(Violation.PRODUCER_ORDER);
  }

  @Test
  void detectsAStaleRead() throws IOException {
    events.add(new HistoryEvent.Probe(0, 151, 160, 1));
    assertViolations(Violation.STALE_READ);
  }

  @Test
  void detectsAnEndOffsetThatDecreasesBetweenProbes() throws IOException {
    events.add(new HistoryEvent.Probe(0, 110, 120, 2));
    events.add(new HistoryEvent.Probe(0, 130, 140, 1));
    assertViolations(Violation.STALE_READ);
  }

  @ParameterizedTest
  @CsvSource({"190, 3", "1000, 5"})
  void detectsAnEndOffsetThatCoversAnAppendNotYetSent(long timeMicros, long endOffset)
      throws IOException {
    events.add(new HistoryEvent.Probe(0, timeMicros, timeMicros + 5, endOffset));
    assertViolations(Violation.FUTURE_READ);
  }

  @Test
  void detectsACorruptPayload() throws IOException {
    records.get(2)[40] ^= 1;
    assertViolations(Violation.LOST_APPEND, Violation.CORRUPT_RECORD);
  }

  @Test
  void detectsAnOffsetAcknowledgedToTwoProcesses() throws IOException {
    Path second = writeHistory(99, List.of(createAppend(HistoryEvent.Outcome.ACKNOWLEDGED, 0, 3)));
    assertThat(verifyFiles(writeHistory(PROCESS_ID, events), second).violations())
        .extracting(VerificationReport.Finding::name)
        .containsExactly("lost_append", "offset_acknowledged_twice");
  }

  @Test
  void detectsAGapInTheOffsets() throws IOException {
    records.addAll(List.of(createValue(SKIPPED_OFFSET_PROCESS_ID, 0), createValue(99, 0)));
    assertViolations(Violation.NON_DENSE_OFFSETS);
  }

  @Test
  void verifiesBothSidesOfTheGapOfARecovery() throws IOException {
    gapLength = 1_000_000_000_000L;
    assertViolations();
    records.add(createValue(PROCESS_ID, 4));
    events.add(
        new HistoryEvent.Append(
            0, HistoryEvent.Outcome.ACKNOWLEDGED, 4, 900, 900, 990, getOffset(4)));
    assertViolations();
    events.add(createAppend(HistoryEvent.Outcome.ACKNOWLEDGED, 5, 4));
    assertViolations(Violation.LOST_APPEND);
  }

  private long getOffset(int recordIndex) {
    return recordIndex < 4 ? recordIndex : recordIndex + gapLength;
  }

  @Test
  void detectsAStoredRefusal() throws IOException {
    events.set(3, createAppend(HistoryEvent.Outcome.REFUSED, 3, 0));
    assertViolations(Violation.REFUSED_APPEND_STORED);
  }

  @Test
  void detectsARecordThatWasNeverSent() throws IOException {
    events.removeLast();
    assertViolations(Violation.UNEXPECTED_RECORD);
  }

  @Test
  void detectsASkippedRead() throws IOException {
    recordReads(0, 1, 3);
    assertViolations(Violation.READ_SKIPPED);
  }

  @Test
  void detectsARepeatedRead() throws IOException {
    recordReads(0, 1, 1, 2);
    assertViolations(Violation.READ_REPEATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectsAReadRecordThatLaterDisappeared(boolean replaced) throws IOException {
    records.add(createValue(99, 0));
    recordReads(0, 1, 2, 3, 4);
    records.removeLast();
    if (replaced) {
      records.add(createValue(99, 1));
    }
    assertViolations(Violation.READ_MISMATCH);
  }

  @Test
  void detectsAFailedReader() throws IOException {
    reader.recordFailure("OFFSET_OUT_OF_RANGE");
    assertViolations(Violation.READER_FAILED);
  }

  @Test
  void countsSlowAndUnansweredAppendsAgainstMaxLatency() throws IOException {
    maxLatency = Duration.ofNanos(49_000);
    assertViolations(Violation.LATENCY_EXCEEDED);
    maxLatency = Duration.ofNanos(50_000);
    assertViolations();
    events.add(createAppend(HistoryEvent.Outcome.UNKNOWN, 4, 0));
    assertViolations(Violation.LATENCY_EXCEEDED);
  }

  @Test
  void failsAnEmptyHistory() throws IOException {
    events.clear();
    records.clear();
    assertViolations(Violation.EMPTY_HISTORY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 17})
  void acceptsTheTruncatedHistoryOfAKilledProcess(int removedBytes) throws IOException {
    Path file = writeHistory(PROCESS_ID, events);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - removedBytes));
    VerificationReport report = verifyFiles(file);
    assertThat(report.passed()).isTrue();
    assertThat(report.truncatedHistoryCount()).isEqualTo(1);
    assertThat(report.acknowledgedCount()).isEqualTo(removedBytes <= 8 ? 4 : 3);
  }

  @Test
  void rejectsRepeatedCorruptAndForeignFiles() throws IOException {
    Path file = writeHistory(PROCESS_ID, events);
    assertThatThrownBy(() -> verifyFiles(file, file)).hasMessageContaining("same process");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 10] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> verifyFiles(file)).hasMessageContaining("corrupt block");
    Files.writeString(file, "some other file");
    assertThatThrownBy(() -> verifyFiles(file)).hasMessageContaining("is not a history");
  }

  /** Even sequences belong to client 0 and odd ones to client 1. */
  private static byte[] createValue(long processId, int sequence) {
    return Payload.createValue(
        64, processId, sequence % 2, sequence, 0, new SplittableRandom(sequence));
  }

  private static HistoryEvent createAppend(
      HistoryEvent.Outcome outcome, long sequence, long offset) {
    return new HistoryEvent.Append(
        0, outcome, sequence, 100 * sequence, 100 * sequence, 100 * sequence + 50, offset);
  }

  private void recordReads(int... offsets) {
    reader.recordSeek(0, 0);
    Arrays.stream(offsets)
        .forEach(offset -> reader.recordValue(0, offset, ByteBuffer.wrap(records.get(offset))));
    reader.flush();
  }

  private void assertViolations(Violation... expected) throws IOException {
    VerificationReport report = verifyFiles(writeHistory(PROCESS_ID, events));
    assertThat(report.violations())
        .extracting(VerificationReport.Finding::name)
        .isEqualTo(Stream.of(expected).map(Violation::getName).toList());
    assertThat(report.passed()).isEqualTo(expected.length == 0);
  }

  /** Writes one block per event. */
  private Path writeHistory(long processId, List<HistoryEvent> historyEvents) throws IOException {
    Path file = directory.resolve(processId + ".history");
    try (var writer =
        new HistoryWriter(
            Files.newOutputStream(file),
            new HistoryHeader(processId, List.of("bench"), 2),
            /* bufferBytes= */ 1)) {
      historyEvents.forEach(writer::addEvent);
    }
    return file;
  }

  private VerificationReport verifyFiles(Path... files) throws IOException {
    return Verifier.verifyHistories(
        new InMemoryLog(), List.of(files), share, maxLatency, /* shardRecordCount= */ 4);
  }

  private final class InMemoryLog implements StoredLog {
    @Override
    public List<Range> fetchRanges(List<TopicPartition> partitions) {
      return partitions.stream()
          .map(
              partition ->
                  new Range(partition, 0, getOffset(log.get(partition.partition()).size())))
          .toList();
    }

    @Override
    public void readRanges(List<Range> ranges, Visitor visitor) {
      for (int index = 0; index < ranges.size(); index++) {
        List<byte[]> values = log.get(ranges.get(index).partition().partition());
        for (int offset = 0; offset < values.size(); offset++) {
          ByteBuffer value = ByteBuffer.wrap(values.get(offset));
          if (Payload.getProcessId(value) != SKIPPED_OFFSET_PROCESS_ID) {
            visitor.visitRecord(index, getOffset(offset), value);
          }
        }
      }
    }
  }
}
