package io.flotilla.transfer;

import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.segment.SegmentStoreOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** A segment store and a transfer module on a simulated machine. Node IDs are 1 to 9. */
final class TestNode {
  static final long TIMEOUT_NANOS = SECONDS.toNanos(120);

  final int nodeId;
  final SimulatedMachine machine;
  private final Simulation simulation;
  private final TransferOptions options;
  private final SegmentStoreOptions storeOptions;
  LongSupplier fsyncLatencyNanos = () -> 0;
  long liveBytesPerSecond;
  SimulatedProcess process;
  Messenger messenger;
  SegmentStore store;
  SegmentTransfer transfer;

  /** Creates a node with small limits. */
  TestNode(Simulation simulation, int nodeId) {
    this(
        simulation,
        nodeId,
        TransferOptions.createSmall(simulation.getRandom()),
        SegmentStoreOptions.createSmall(simulation.getRandom()));
  }

  TestNode(
      Simulation simulation,
      int nodeId,
      TransferOptions options,
      SegmentStoreOptions storeOptions) {
    this.simulation = simulation;
    this.nodeId = nodeId;
    this.options = options;
    this.storeOptions = storeOptions;
    machine = simulation.createMachine(getAddress(nodeId));
    restart();
  }

  void restart() {
    machine.losePower();
    process = machine.startProcess();
    messenger = Messenger.create(nodeId, machine.getAddress(), process);
    messenger.setClusterId(7);
    IntStream.rangeClosed(1, 9).forEach(peerId -> messenger.setAddress(peerId, getAddress(peerId)));
    store = process.runBlocking(() -> SegmentStore.open(process, storeOptions, () -> 7));
    transfer =
        new SegmentTransfer(
            process,
            messenger,
            store,
            options,
            () -> fsyncLatencyNanos.getAsLong(),
            () -> liveBytesPerSecond);
  }

  /** Appends the first batches of a partition, which are the same on every node. */
  ActiveSegment appendBatches(int partitionId, int batchCount) {
    ActiveSegment segment = new ActiveSegment(new SegmentId(partitionId, 0));
    createBatches(partitionId, batchCount, 600).forEach(batch -> segment.append(batch, 0, store));
    return segment;
  }

  SegmentInfo createClosedSegment(int partitionId, int batchCount) {
    return appendBatches(partitionId, batchCount).close(store);
  }

  /** Leaves all segments on disk and none in memory. */
  void syncAndRestart() {
    this.<Boolean>waitForResult(
        callback -> store.sync(store.listSegments(), () -> callback.accept(true)));
    restart();
  }

  AtomicBoolean startFetch(
      List<? extends SegmentExtent> extents, Priority priority, Integer... sourceNodeIds) {
    AtomicBoolean durable = new AtomicBoolean();
    transfer.fetch(
        extents,
        () -> List.of(sourceNodeIds),
        priority,
        () -> assertThat(durable.getAndSet(true)).isFalse());
    return durable;
  }

  void fetchAndWait(List<? extends SegmentExtent> extents, Integer... sourceNodeIds) {
    simulation.runUntil(startFetch(extents, Priority.LEARNER, sourceNodeIds)::get, TIMEOUT_NANOS);
  }

  byte[] readBytes(SegmentExtent extent) {
    List<SegmentRange> ranges = List.of(new SegmentRange(extent.id(), 0, (int) extent.sizeBytes()));
    return this.<List<byte[]>>waitForResult(callback -> store.readRanges(ranges, callback))
        .getFirst();
  }

  /** Cuts the power, and checks that the bytes of {@code extents} equal those on {@code source}. */
  void assertDurableCopy(List<? extends SegmentExtent> extents, TestNode source) {
    restart();
    for (SegmentExtent extent : extents) {
      assertThat(readBytes(extent))
          .hasSize((int) extent.sizeBytes())
          .isEqualTo(source.readBytes(extent));
    }
  }

  /** Damages the only segment file of the node. */
  void flipBit(long position) throws IOException {
    SimulatedDisk disk = machine.getDataDisk();
    String path =
        disk.listAllFiles().stream()
            .filter(name -> name.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    long headerBytes = 32;
    disk.flipBit(path, headerBytes + position, 0);
  }

  <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_NANOS);
    return results.getFirst();
  }

  private static String getAddress(int nodeId) {
    return "host" + nodeId + ":1";
  }
}
