package io.flotilla.storage.wal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.fuzz.FileDamage;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulated.SyntheticBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

/** The recovery of WAL files. */
class WalFuzzTest {
  private static final WalIdentity IDENTITY = new WalIdentity(7, 1, 100);
  private static final List<byte[]> RECORDS = SyntheticBatches.createBatches(1, 8, 3000);
  private static final SimulatedMachine INTACT = writeLog();

  @MethodSource("io.flotilla.fuzz.FileDamage#listSeeds")
  @FuzzTest(maxDuration = "60s")
  void replaysAllRecordsOrReportsLoss(byte[] edits) throws IOException {
    if (edits == null) {
      return;
    }
    SimulatedMachine machine = createMachine();
    machine.getDataDisk().restoreFrom(INTACT.getDataDisk());
    machine.getStateDisk().restoreFrom(INTACT.getStateDisk());
    FileDamage.applyEdits(machine.getDataDisk(), machine.getDataDisk().listAllFiles(), edits);
    List<byte[]> replayed = new ArrayList<>();

    WalRecovery recovery =
        Wal.open(
            machine.startProcess(),
            WalOptions.createSmall(),
            IDENTITY,
            (_, record) -> replayed.add(record));

    assertThat(replayed)
        .containsExactlyElementsOf(
            RECORDS.subList(
                0, recovery instanceof WalRecovery.Opened ? RECORDS.size() : replayed.size()));
  }

  static Stream<byte[]> listBatches() {
    // The length of the second record is valid, beyond the payload, and negative.
    return IntStream.of(1, 2, -1)
        .mapToObj(
            recordBytes ->
                ByteBuffer.allocate(16)
                    .putInt(12)
                    .putInt(3)
                    .put(new byte[3])
                    .putInt(recordBytes)
                    .array());
  }

  /** {@code input} is a payload length and a payload, which get valid checksums. */
  @MethodSource("listBatches")
  @FuzzTest(maxDuration = "60s")
  void survivesMalformedBatch(byte[] input) throws IOException {
    if (input == null || input.length < Integer.BYTES) {
      return;
    }
    int payloadBytes = ByteBuffer.wrap(input).getInt();
    byte[] header =
        new BatchHeader(IDENTITY.clusterId(), IDENTITY.directoryId(), 1, 1, payloadBytes).encode();
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, BatchHeader.FIELD_BYTES);
    checksum.update(input, Integer.BYTES, input.length - Integer.BYTES);
    ByteBuffer batch = ByteBuffer.allocate((int) BatchHeader.getBatchBytes(input.length));
    batch
        .put(header)
        .put(input, Integer.BYTES, input.length - Integer.BYTES)
        .putInt((int) checksum.getValue());
    SimulatedProcess process = createMachine().startProcess();
    Wal.create(process, IDENTITY);
    try (DiskFile file = process.getDataDisk().open(WalDirectory.getPath(1))) {
      file.write(0, batch.clear());
    }

    Wal.open(
        process,
        WalOptions.createSmall(),
        IDENTITY,
        (_, record) -> assertThat(record).hasSizeLessThan(input.length));
  }

  private static SimulatedMachine createMachine() {
    return new Simulation(1).createMachine("host:1");
  }

  private static SimulatedMachine writeLog() {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.createMachine("host:1");
    SimulatedProcess process = machine.startProcess();
    WalRecovery recovery =
        process.runBlocking(
            () -> {
              Wal.create(process, IDENTITY);
              return Wal.open(process, WalOptions.createSmall(), IDENTITY, (_, _) -> {});
            });
    Wal wal = ((WalRecovery.Opened) recovery).wal();
    for (byte[] record : RECORDS) {
      wal.append(record);
      wal.flush();
      simulation.runFor(SECONDS.toNanos(1));
    }
    return machine;
  }
}
