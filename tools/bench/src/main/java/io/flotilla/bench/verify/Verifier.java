package io.flotilla.bench.verify;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.history.HistoryReader;
import io.flotilla.bench.history.HistoryWriter;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.Credentials;
import io.flotilla.client.FlotillaClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks histories against a stored log. Partitions are divided into shards of bounded size, the
 * events are sorted into temporary files by shard, and the shards are checked in parallel.
 */
public final class Verifier {
  private static final int DEFAULT_SHARD_RECORD_COUNT = 250_000;
  private static final int NO_SHARD = -1;
  private static final int MAX_THREAD_COUNT = 16;
  private static final int SHARD_BUFFER_BYTES = 32 << 10;

  private final StoredLog log;
  private final PartitionShare share;
  private final @Nullable Duration maxLatency;
  private final Findings findings = new Findings();
  private final List<ProcessLedger> ledgers = new ArrayList<>();
  private final Map<Long, ProcessLedger> ledgersByProcessId = new HashMap<>();
  private final Map<TopicPartition, Integer> shardIndexes = new HashMap<>();
  private final List<List<StoredLog.Range>> shards = new ArrayList<>();

  private Verifier(StoredLog log, PartitionShare share, @Nullable Duration maxLatency) {
    this.share = share;
    this.log = log;
    this.maxLatency = maxLatency;
  }

  /** Verifies against a cluster. Throws {@link ClientException} if its log cannot be read. */
  public static VerificationReport verifyHistories(
      String bootstrapServers,
      Credentials credentials,
      List<Path> files,
      PartitionShare share,
      @Nullable Duration maxLatency)
      throws IOException {
    // Nothing waits for a quick failover here, and reads of cold history can be slow.
    try (var client =
        new FlotillaClient(
            ClientOptions.createDefault(bootstrapServers)
                .withCredentials(credentials)
                .withRequestTimeout(Duration.ofSeconds(5)))) {
      return verifyHistories(
          new ClusterLog(client), files, share, maxLatency, DEFAULT_SHARD_RECORD_COUNT);
    }
  }

  static VerificationReport verifyHistories(
      StoredLog log,
      List<Path> files,
      PartitionShare share,
      @Nullable Duration maxLatency,
      int shardRecordCount)
      throws IOException {
    var verifier = new Verifier(log, share, maxLatency);
    verifier.openHistories(files);
    verifier.createShards(shardRecordCount);
    Path directory = Files.createTempDirectory("flotilla-verify");
    try {
      for (ProcessLedger ledger : verifier.ledgers) {
        verifier.splitHistory(ledger, directory);
      }
      verifier.checkShards(directory);
    } finally {
      try (Stream<Path> shardFiles = Files.list(directory)) {
        for (Path file : shardFiles.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
    return verifier.createReport();
  }

  private void openHistories(List<Path> files) throws IOException {
    for (Path file : files) {
      var ledger = new ProcessLedger(ledgers.size(), file, findings);
      ProcessLedger previous = ledgersByProcessId.put(ledger.header.processId(), ledger);
      if (previous != null) {
        throw new IOException(
            "%s and %s are histories of the same process".formatted(previous.file, file));
      }
      ledgers.add(ledger);
    }
  }

  private void createShards(int shardRecordCount) {
    long recordCount = 0;
    for (StoredLog.Range range :
        log.fetchRanges(
            ledgers.stream()
                .flatMap(ledger -> ledger.header.listPartitions().stream())
                .filter(share::containsPartition)
                .distinct()
                .toList())) {
      long rangeRecordCount = range.endOffset() - range.startOffset();
      if (shards.isEmpty() || recordCount + rangeRecordCount > shardRecordCount) {
        shards.add(new ArrayList<>());
        recordCount = 0;
      }
      recordCount += rangeRecordCount;
      shards.getLast().add(range);
      shardIndexes.put(range.partition(), shards.size() - 1);
    }
  }

  private void splitHistory(ProcessLedger ledger, Path directory) throws IOException {
    List<TopicPartition> partitions = ledger.header.listPartitions();
    int[] partitionShards =
        partitions.stream()
            .mapToInt(
                partition ->
                    share.containsPartition(partition)
                        ? Objects.requireNonNull(shardIndexes.get(partition))
                        : NO_SHARD)
            .toArray();
    List<HistoryWriter> writers = new ArrayList<>();
    try {
      for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
        writers.add(
            new HistoryWriter(
                Files.newOutputStream(getShardFile(directory, ledger, shardIndex)),
                ledger.header,
                SHARD_BUFFER_BYTES));
      }
      ledger.truncated =
          !HistoryReader.readEvents(
              ledger.file,
              event -> {
                ledger.hasAcknowledgment |=
                    event instanceof HistoryEvent.Append append
                        && append.outcome() == HistoryEvent.Outcome.ACKNOWLEDGED;
                // A record of a skipped append that is stored in this share counts as unexpected.
                if (partitionShards[event.partition()] == NO_SHARD) {
                  return;
                }
                if (event instanceof HistoryEvent.Append append) {
                  ledger.recordAppend(append);
                  checkLatency(ledger, partitions.get(append.partition()), append);
                }
                writers.get(partitionShards[event.partition()]).addEvent(event);
              });
    } finally {
      for (HistoryWriter writer : writers) {
        writer.close();
      }
    }
    if (!ledger.hasAcknowledgment) {
      findings.addViolation(
          Violation.EMPTY_HISTORY, () -> ledger.file + " has no acknowledged append");
    }
  }

  private void checkLatency(
      ProcessLedger ledger, TopicPartition partition, HistoryEvent.Append append) {
    long latencyMicros = append.completedMicros() - append.scheduledMicros();
    if (maxLatency != null
        && (append.outcome() != HistoryEvent.Outcome.ACKNOWLEDGED
            || latencyMicros > TimeUnit.MICROSECONDS.convert(maxLatency))) {
      findings.addViolation(
          Violation.LATENCY_EXCEEDED,
          () ->
              "%s to %s:%d, scheduled at %d ms, ended as %s after %d ms"
                  .formatted(
                      ledger.describeAppend(append.sequence()),
                      partition.topic(),
                      partition.partition(),
                      append.scheduledMicros() / 1000,
                      append.outcome(),
                      latencyMicros / 1000));
    }
  }

  private void checkShards(Path directory) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()))) {
      List<CompletableFuture<Void>> results =
          IntStream.range(0, shards.size())
              .mapToObj(
                  shardIndex ->
                      CompletableFuture.runAsync(() -> checkShard(directory, shardIndex), executor))
              .toList();
      try {
        results.forEach(CompletableFuture::join);
      } catch (CompletionException exception) {
        results.forEach(result -> result.cancel(false));
        throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
      }
    }
  }

  private void checkShard(Path directory, int shardIndex) {
    List<StoredLog.Range> ranges = shards.get(shardIndex);
    List<StoredPartition> partitions =
        ranges.stream()
            .map(range -> new StoredPartition(range, ledgersByProcessId, findings))
            .toList();
    log.readRanges(
        ranges, (rangeIndex, offset, value) -> partitions.get(rangeIndex).addRecord(offset, value));
    Map<TopicPartition, PartitionChecker> checkers = new HashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      partitions.get(index).finishRecords();
      checkers.put(
          ranges.get(index).partition(),
          new PartitionChecker(partitions.get(index), ledgers, findings));
    }
    for (ProcessLedger ledger : ledgers) {
      List<TopicPartition> names = ledger.header.listPartitions();
      try {
        HistoryReader.readEvents(
            getShardFile(directory, ledger, shardIndex),
            event ->
                Objects.requireNonNull(checkers.get(names.get(event.partition())))
                    .checkEvent(ledger, event));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    checkers.values().forEach(PartitionChecker::finishEvents);
  }

  private static Path getShardFile(Path directory, ProcessLedger ledger, int shardIndex) {
    return directory.resolve(ledger.index + "-" + shardIndex);
  }

  private VerificationReport createReport() {
    if (ledgers.isEmpty()) {
      findings.addViolation(Violation.EMPTY_HISTORY, () -> "no history was given");
    }
    List<VerificationReport.Finding> violations = findings.listViolations();
    return new VerificationReport(
        violations.isEmpty(),
        ledgers.size(),
        (int) ledgers.stream().filter(ledger -> ledger.truncated).count(),
        shardIndexes.size(),
        ledgers.stream().mapToLong(ledger -> ledger.acknowledgedCount).sum(),
        ledgers.stream().mapToLong(ledger -> ledger.refusedCount).sum(),
        ledgers.stream().mapToLong(ledger -> ledger.unknownCount).sum(),
        findings.storedRecordCount.sum(),
        findings.foreignRecordCount.sum(),
        findings.readRecordCount.sum(),
        findings.probeCount.sum(),
        ledgers.stream().mapToLong(ledger -> ledger.maxLatencyMicros).max().orElse(0) / 1000.0,
        violations);
  }
}
