package io.flotilla.storage.segment;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.fuzz.FileDamage;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulated.SyntheticBatches;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Segment files, their footers and the inventory. */
class SegmentFuzzTest {
  private static final long CLUSTER_ID = 7;
  private static final SegmentStoreOptions OPTIONS =
      SegmentStoreOptions.createSmall(new SplittableRandom(1));
  private static final List<byte[]> BATCHES = SyntheticBatches.createBatches(1, 20, 300);
  private static final byte[] CONTENTS = SyntheticBatches.concatenateBatches(BATCHES);
  private static final SimulatedDisk INTACT = new SimulatedDisk(1);
  private static final SegmentInfo SEGMENT = writeSegment();

  private Simulation simulation;
  private SimulatedMachine machine;

  @MethodSource("io.flotilla.fuzz.FileDamage#listSeeds")
  @FuzzTest(maxDuration = "60s")
  void neverReturnsDamagedBytes(byte[] edits) throws IOException {
    if (edits != null) {
      FileDamage.applyEdits(restoreDisk(), INTACT.listAllFiles(), edits);
      openAndReadSegment();
    }
  }

  static Stream<byte[]> listInventories() throws IOException {
    return Stream.of(((AtomicFile.Present) getInventoryFile(INTACT).read()).contents());
  }

  @MethodSource("listInventories")
  @FuzzTest(maxDuration = "60s")
  void survivesMalformedInventory(byte[] contents) throws IOException {
    if (contents != null) {
      getInventoryFile(restoreDisk()).write(CLUSTER_ID, contents);
      openAndReadSegment();
    }
  }

  static Stream<byte[]> listFooters() throws IOException {
    String path =
        INTACT.listAllFiles().stream()
            .filter(name -> name.endsWith(SegmentFiles.SUFFIX))
            .findFirst()
            .orElseThrow();
    byte[] footer = new byte[SEGMENT.footerBytes()];
    try (DiskFile file = INTACT.open(path)) {
      file.read(SegmentFiles.HEADER_BYTES + SEGMENT.getFooterPosition(), ByteBuffer.wrap(footer));
    }
    byte[] misplaced = footer.clone();
    ByteBuffer.wrap(misplaced).putLong(BlockIndex.END_POSITION * Long.BYTES, 1L << 40);
    return Stream.of(footer, misplaced);
  }

  /** The footer gets a matching checksum, as if it had been damaged before it was written. */
  @MethodSource("listFooters")
  @FuzzTest(maxDuration = "60s")
  void survivesMalformedFooter(byte[] footer) {
    if (footer == null) {
      return;
    }
    SegmentInfo info =
        new SegmentInfo(
            SEGMENT.id(),
            SEGMENT.endOffset(),
            CONTENTS.length + footer.length,
            SEGMENT.maxTimestamp(),
            footer.length,
            BlockIndex.computeCrc(footer, 0, footer.length));
    BlockIndex index = BlockIndex.decodeFooter(info, footer, 0);
    if (index == null) {
      return;
    }
    for (long offset = 0; offset < info.endOffset(); offset += 7) {
      BlockIndex slice = index.sliceByOffset(offset, 100);
      slice.verifyBlocks(
          Arrays.copyOfRange(
              CONTENTS,
              Math.toIntExact(slice.getStartPosition()),
              Math.toIntExact(slice.getEndPosition())));
    }
    assertThat(index.sliceByTimestamp(info.maxTimestamp()).getEndPosition())
        .isBetween(1L, (long) CONTENTS.length);
  }

  private SimulatedDisk restoreDisk() {
    simulation = new Simulation(1);
    machine = simulation.createMachine("host:1");
    machine.getDataDisk().restoreFrom(INTACT);
    return machine.getDataDisk();
  }

  private void openAndReadSegment() {
    SegmentStore store;
    try {
      store = SegmentStore.open(machine.startProcess(), OPTIONS, () -> CLUSTER_ID);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("no intact inventory");
      return;
    }
    List<ReadResult> results = new ArrayList<>();
    store.readBatches(SEGMENT, 0, CONTENTS.length, results::add);
    simulation.runUntil(() -> !results.isEmpty(), SECONDS.toNanos(10));
    ReadResult result = results.getFirst();
    assertThat(result.batches())
        .isEqualTo(result.status() == ReadResult.Status.DATA ? CONTENTS : new byte[0]);
  }

  private static AtomicFile getInventoryFile(SimulatedDisk disk) {
    return new AtomicFile(disk, "segments/inventory", FileFormat.create("FLSI", 1));
  }

  private static SegmentInfo writeSegment() {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.createMachine("host:1");
    SimulatedProcess process = machine.startProcess();
    SegmentStore store =
        process.runBlocking(() -> SegmentStore.open(process, OPTIONS, () -> CLUSTER_ID));
    ActiveSegment active = new ActiveSegment(new SegmentId(0, 0));
    BATCHES.forEach(batch -> active.append(batch, 0, store));
    SegmentInfo segment = active.close(store);
    store.sync(store.listSegments(), () -> {});
    simulation.runFor(SECONDS.toNanos(10));
    INTACT.restoreFrom(machine.getDataDisk());
    return segment;
  }
}
