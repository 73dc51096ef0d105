package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The season through the operator's commands, while one kcat produces and another consumes. */
class KcatResizeScenarioIT {
  private static final TestSize SIZE = TestSize.SELECTED;
  private static final int WRITES_PER_SECOND = 20;

  private record StoredRecord(int partition, long offset, long sequence) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;
  private volatile boolean seasonFinished;

  @Test
  void storesEveryRecordOnceAndInOrder() throws Exception {
    assumeTrue(isKcatInstalled(), "kcat is not on PATH; install it with: apt-get install kcat");
    cluster = new TestCluster(directory);
    cluster.startCluster(SIZE.nodeCount(), SIZE.groupCount());
    cluster.runJson("topic create auth --partitions " + SIZE.partitionCount());
    TestProcess consumer = startConsumer("-u");
    TestProcess producer = startKcat("-P", "-K:", "-Xenable.idempotence=true", "-Xacks=all");
    var producedCount = new FutureTask<>(() -> writeRecords(producer));
    Thread.ofPlatform().daemon().start(producedCount);

    try {
      await().atMost(Duration.ofMinutes(2)).until(() -> !consumer.readOutput().isEmpty());
      runSeason();
    } finally {
      seasonFinished = true;
    }

    long recordCount = producedCount.get();
    assertThat(producer.assertExitCode(0).readErrors()).doesNotContain("Delivery failed");
    List<StoredRecord> storedRecords = parseRecords(startConsumer("-e").assertExitCode(0));
    assertDenseAndOrdered(storedRecords);
    assertThat(storedRecords.stream().mapToLong(StoredRecord::sequence).sorted().toArray())
        .isEqualTo(LongStream.range(0, recordCount).toArray());
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> !consumer.isRunning() || consumer.readOutput().lines().count() >= recordCount);
    List<StoredRecord> tailedRecords =
        parseRecords(consumer.requestTermination().assertExitCode(0));
    assertThat(groupByPartition(tailedRecords)).isEqualTo(groupByPartition(storedRecords));
  }

  private void runSeason() throws Exception {
    int grownNodeCount = SIZE.nodeCount() + SIZE.addedNodeCount();
    int spareNodeId = grownNodeCount + 1;
    waitForPhase();
    cluster.runLocal("add-nodes --count " + SIZE.addedNodeCount());
    cluster.runOperation("resize --groups " + (SIZE.groupCount() + SIZE.addedGroupCount()));
    waitForPhase();

    cluster.runLocal("add-nodes --count 1");
    int leaderId = cluster.runJson("status").at("/groups/0/leader").asInt();
    cluster.runOperation("node replace %d --with %d".formatted(leaderId, spareNodeId));
    cluster.killAndDeleteNodes(List.of(leaderId));
    waitForPhase();

    cluster.runOperation("move %s --to-group 1".formatted(selectPartitionsOutsideFirstGroup()));
    waitForPhase();

    List<Integer> retiredIds =
        IntStream.rangeClosed(SIZE.nodeCount() + 1, grownNodeCount)
            .mapToObj(id -> id == leaderId ? spareNodeId : id)
            .toList();
    cluster.runOperation(
        "resize --groups %d --retire-nodes %s"
            .formatted(
                SIZE.groupCount(),
                retiredIds.stream().map(String::valueOf).collect(Collectors.joining(" "))));
    cluster.killAndDeleteNodes(retiredIds);
    waitForPhase();
    assertThat(cluster.runJson("status").get("groups")).hasSize(SIZE.groupCount());
  }

  private String selectPartitionsOutsideFirstGroup() throws Exception {
    JsonNode partitions = cluster.runJson("topic describe auth").get("partitions");
    return partitions
        .valueStream()
        .filter(partition -> partition.get("group").asInt() != 1)
        .limit(SIZE.moveCount())
        .map(partition -> "auth:" + partition.get("index"))
        .collect(Collectors.joining(" "));
  }

  /** Writes lines of "SEQUENCE:PAYLOAD". kcat hashes the sequence, as the key, to a partition. */
  private long writeRecords(TestProcess producer) throws Exception {
    long sequence = 0;
    while (!seasonFinished) {
      var lines = new StringBuilder();
      for (int i = 0; i < SIZE.thirdPartyClientRate() / WRITES_PER_SECOND; i++, sequence++) {
        lines.append(sequence).append(':').append(createPayload(sequence)).append('\n');
      }
      producer.writeInput(lines.toString());
      Thread.sleep(1000 / WRITES_PER_SECOND);
    }
    return sequence;
  }

  private static String createPayload(long sequence) {
    return Long.toHexString(sequence * 0x9E3779B97F4A7C15L).repeat(12);
  }

  private static List<StoredRecord> parseRecords(TestProcess consumer) throws Exception {
    List<StoredRecord> records = new ArrayList<>();
    for (String line : consumer.readOutput().lines().toList()) {
      String[] fields = line.split(" ", -1);
      long sequence = Long.parseLong(fields[2]);
      assertThat(fields[3]).isEqualTo(createPayload(sequence));
      records.add(
          new StoredRecord(Integer.parseInt(fields[0]), Long.parseLong(fields[1]), sequence));
    }
    return records;
  }

  private static void assertDenseAndOrdered(List<StoredRecord> records) {
    Map<Integer, StoredRecord> lastRecords = new HashMap<>();
    for (StoredRecord current : records) {
      StoredRecord previous = lastRecords.put(current.partition(), current);
      assertThat(current.offset())
          .as("%s", current)
          .isEqualTo(previous == null ? 0 : previous.offset() + 1);
      assertThat(current.sequence())
          .as("%s", current)
          .isGreaterThan(previous == null ? -1 : previous.sequence());
    }
  }

  private static Map<Integer, List<StoredRecord>> groupByPartition(List<StoredRecord> records) {
    return records.stream().collect(Collectors.groupingBy(StoredRecord::partition));
  }

  private TestProcess startConsumer(String flag) throws Exception {
    return startKcat("-C", "-q", flag, "-obeginning", "-f%p %o %k %s\\n");
  }

  private TestProcess startKcat(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("kcat", "-b" + cluster.getBootstrapServers(), "-tauth"));
    command.addAll(List.of(arguments));
    return cluster.startProcess(command);
  }

  private static void waitForPhase() throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(SIZE.phaseSeconds()));
  }

  static boolean isKcatInstalled() {
    return Arrays.stream(System.getenv("PATH").split(":", -1))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "kcat")));
  }
}
