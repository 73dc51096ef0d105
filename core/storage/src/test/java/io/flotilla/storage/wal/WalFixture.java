package io.flotilla.storage.wal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A log on a simulated machine, with a model of the records that a recovery must return. */
final class WalFixture {
  static final WalIdentity IDENTITY = new WalIdentity(7, 1, 100);

  final Simulation simulation;
  final SimulatedMachine machine;
  SimulatedProcess process;
  Wal wal;

  /** The element at index i has sequence number i + 1. */
  private final List<byte[]> appendedRecords = new ArrayList<>();

  private final TreeMap<Long, byte[]> replayedRecords = new TreeMap<>();
  private long acknowledgedSequence;
  private long releasedSequence = 1;

  WalFixture(long seed) {
    simulation = new Simulation(seed);
    machine = simulation.createMachine("host:1");
    createLog(IDENTITY);
    restartAndVerify();
  }

  /** Returns false if a fault interrupted the creation. */
  boolean createLog(WalIdentity identity) {
    restartProcess();
    process.runBlocking(
        () -> {
          Wal.create(process, identity);
          return true;
        });
    return process.isAlive();
  }

  /** Opens the log in a new process. Returns null if a fault interrupted the recovery. */
  WalRecovery openLog(WalIdentity identity) {
    return openLog(identity, List.of());
  }

  WalRecovery openLog(WalIdentity identity, List<Long> replaySequences) {
    restartProcess();
    replayedRecords.clear();
    return process.runBlocking(
        () ->
            Wal.open(
                process,
                WalOptions.createSmall(),
                identity,
                replaySequences,
                replayedRecords::put));
  }

  /**
   * Opens the log and checks that it has every acknowledged record that is not released, and only
   * records that were appended and that no earlier recovery discarded.
   */
  WalRecovery.Opened restartAndVerify() {
    WalRecovery recovery = openLog(IDENTITY);
    if (recovery == null) {
      return null;
    }
    assertThat(recovery).isInstanceOf(WalRecovery.Opened.class);
    var opened = (WalRecovery.Opened) recovery;
    wal = opened.wal();
    long lastSequence = wal.getDurableSequence();
    assertThat(lastSequence).isBetween(acknowledgedSequence, (long) appendedRecords.size());
    assertThat(wal.getNextSequence()).isEqualTo(lastSequence + 1);
    assertThat(replayedRecords.tailMap(releasedSequence))
        .hasSize((int) (lastSequence - releasedSequence + 1));
    replayedRecords.forEach(
        (sequence, record) ->
            assertThat(Arrays.equals(record, appendedRecords.get((int) (sequence - 1))))
                .as("contents of sequence %d", sequence)
                .isTrue());
    appendedRecords.subList((int) lastSequence, appendedRecords.size()).clear();
    acknowledgedSequence = lastSequence;
    wal.setDurableListener(sequence -> acknowledgedSequence = sequence);
    return opened;
  }

  int getReplayedCount() {
    return replayedRecords.size();
  }

  void appendRecord(int recordBytes) {
    byte[] record = new byte[recordBytes];
    simulation.getRandom().nextBytes(record);
    appendedRecords.add(record);
    assertThat(wal.append(record)).isEqualTo(appendedRecords.size());
  }

  /** Commits each record in its own batch. */
  void commitRecords(int recordCount, int recordBytes) {
    for (int i = 0; i < recordCount; i++) {
      appendRecord(recordBytes);
      flushAndWait();
    }
  }

  void flushAndWait() {
    wal.flush();
    simulation.runUntil(
        () -> acknowledgedSequence == appendedRecords.size() || !process.isAlive(),
        SECONDS.toNanos(10));
  }

  void releaseAcknowledged() {
    releasedSequence = acknowledgedSequence + 1;
    wal.release(releasedSequence);
  }

  /** Runs overlapping bursts and releases, until a fault stops the process at the latest. */
  void runWorkload(int burstCount) {
    RandomGenerator random = simulation.getRandom();
    for (int burst = 0; burst < burstCount && process.isAlive(); burst++) {
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        appendRecord(random.nextInt(random.nextInt(8) == 0 ? 24_000 : 1500));
      }
      wal.flush();
      if (random.nextInt(6) == 0) {
        releaseAcknowledged();
      }
      simulation.runFor(random.nextLong(random.nextInt(10) == 0 ? 300_000_000 : 600_000));
    }
  }

  /** Lets the marker sync and the background file operations complete. */
  void runUntilIdle() {
    simulation.runFor(SECONDS.toNanos(1));
  }

  List<String> listLogFiles() {
    return machine.getDataDisk().listAllFiles().stream().filter(p -> p.endsWith(".wal")).toList();
  }

  private void restartProcess() {
    machine.crashProcess();
    process = machine.startProcess();
  }
}
