package io.flotilla.node.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.segment.SegmentStoreOptions;
import io.flotilla.transfer.SegmentTransfer;
import io.flotilla.transfer.TransferOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotOffersTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createMachine("node:1").startProcess();

  @Test
  void capturesOneSnapshotAtATimeAndMergesRepeatedRequests() {
    var offers =
        new SnapshotOffers(
            process.createIoExecutor("snapshot"), createTransfer(), /* budgetBytes= */ 1000);
    List<String> events = new ArrayList<>();

    for (int nodeId : new int[] {2, 3, 3, 3}) {
      offers.requestOffer(
          new SnapshotOffers.Receiver(nodeId, /* groupId= */ 1),
          () -> {
            events.add("capture " + nodeId);
            return new SnapshotOffers.PendingOffer(
                Runnable::run, () -> new byte[1], (_, _) -> events.add("offer " + nodeId));
          });
    }
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(events).containsExactly("capture 2", "offer 2", "capture 3", "offer 3");
  }

  @Test
  void capturesNothingWhileOfferedSnapshotsExceedTheBudget() {
    var offers =
        new SnapshotOffers(
            process.createIoExecutor("snapshot"), createTransfer(), /* budgetBytes= */ 1000);
    List<Integer> offeredNodeIds = new ArrayList<>();
    IntConsumer requestOffer =
        nodeId -> {
          offers.requestOffer(
              new SnapshotOffers.Receiver(nodeId, /* groupId= */ 1),
              () ->
                  new SnapshotOffers.PendingOffer(
                      Runnable::run, () -> new byte[600], (_, _) -> offeredNodeIds.add(nodeId)));
          simulation.runFor(SECONDS.toNanos(1));
        };

    IntStream.of(2, 3, 4).forEach(requestOffer);
    assertThat(offeredNodeIds).containsExactly(2, 3);

    simulation.runFor(TransferOptions.createDefault().blobExpiryNanos());
    requestOffer.accept(4);
    assertThat(offeredNodeIds).containsExactly(2, 3, 4);
  }

  private SegmentTransfer createTransfer() {
    SegmentStore store =
        process.runBlocking(
            () ->
                SegmentStore.open(
                    process, SegmentStoreOptions.createSmall(process.getRandom()), () -> 1));
    return new SegmentTransfer(
        process,
        Messenger.create(1, "node:1", process),
        store,
        TransferOptions.createDefault(),
        () -> 0,
        () -> 0);
  }
}
