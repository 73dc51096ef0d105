package io.flotilla.storage.segment;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A segment store with small limits on a simulated machine. */
final class StoreFixture {
  static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  final Simulation simulation;
  final SimulatedMachine machine;
  final SimulatedDisk disk;
  final SegmentStoreOptions options;
  final List<SegmentExtent> corruptExtents = new ArrayList<>();
  long clusterId = 7;
  SimulatedProcess process;
  SegmentStore store;

  StoreFixture(long seed) {
    simulation = new Simulation(seed);
    machine = simulation.createMachine("host:1");
    disk = machine.getDataDisk();
    options = SegmentStoreOptions.createSmall(simulation.getRandom());
    restart();
  }

  /** Cuts the power and recovers. The store is null if an armed fault interrupts the recovery. */
  void restart() {
    machine.losePower();
    startProcess();
  }

  void startProcess() {
    process = machine.startProcess();
    store =
        process.runBlocking(
            () -> {
              SegmentStore opened = SegmentStore.open(process, options, () -> clusterId);
              opened.deleteUnlistedFiles();
              return opened;
            });
    if (store != null) {
      store.setCorruptionListener(corruptExtents::add);
    }
  }

  ActiveSegment appendBatches(int partitionId, List<byte[]> batches) {
    ActiveSegment segment = new ActiveSegment(new SegmentId(partitionId, 0));
    batches.forEach(batch -> segment.append(batch, 0, store));
    return segment;
  }

  void syncAll() {
    this.<Boolean>waitForResult(
        callback -> store.sync(store.listSegments(), () -> callback.accept(true)));
  }

  ReadResult readBatches(SegmentExtent extent, long offset, int maxBytes) {
    return waitForResult(callback -> store.readBatches(extent, offset, maxBytes, callback));
  }

  byte[] readBytes(SegmentId id) {
    List<SegmentRange> ranges = List.of(new SegmentRange(id, 0, (int) store.getLength(id)));
    return this.<List<byte[]>>waitForResult(callback -> store.readRanges(ranges, callback))
        .getFirst();
  }

  List<String> listSegmentFiles() {
    return disk.listAllFiles().stream().filter(path -> path.endsWith(".segment")).toList();
  }

  <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_NANOS);
    return results.getFirst();
  }
}
