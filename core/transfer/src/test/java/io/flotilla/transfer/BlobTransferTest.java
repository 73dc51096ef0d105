package io.flotilla.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulated.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobTransferTest {
  private final Simulation simulation = new Simulation(1);
  private final TestNode source = new TestNode(simulation, 1);
  private final TestNode receiver = new TestNode(simulation, 2);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 500_000})
  void blobArrivesOverALossyNetwork(int sizeBytes) {
    byte[] blob = new byte[sizeBytes];
    simulation.getRandom().nextBytes(blob);
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY
                .withLoss(0.02)
                .withDuplication(0.1)
                .withReordering(0.3, MILLISECONDS.toNanos(10)));
    assertThat(fetchBlob(source.transfer.offerBlob(blob), sizeBytes)).isEqualTo(blob);
  }

  @Test
  void expiredBlobFails() {
    long blobId = source.transfer.offerBlob(new byte[10]);
    simulation.runFor(SECONDS.toNanos(6));
    assertThat(fetchBlob(blobId, 10)).isNull();
  }

  @Test
  void withdrawnBlobFails() {
    long blobId = source.transfer.offerBlob(new byte[10]);
    source.transfer.withdrawBlob(blobId);
    assertThat(fetchBlob(blobId, 10)).isNull();
  }

  @Test
  void blobOfASilentNodeFails() {
    long blobId = source.transfer.offerBlob(new byte[100_000]);
    source.machine.losePower();
    assertThat(fetchBlob(blobId, 100_000)).isNull();
  }

  private byte[] fetchBlob(long blobId, int sizeBytes) {
    return receiver.waitForResult(
        callback -> receiver.transfer.fetchBlob(1, blobId, sizeBytes, callback::accept));
  }
}
