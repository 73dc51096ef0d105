package io.flotilla.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.SegmentStoreOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs endless blob downloads with the default options. All times are simulated. */
class PacingTest {
  private static final long MEGABYTE = 1_000_000;
  private static final byte[] BLOB = new byte[4 << 20];
  private static final Endpoint<Endpoint.Empty, Endpoint.Empty> HEARTBEAT =
      Endpoint.create("test.heartbeat", Lane.CONTROL, Endpoint.Empty.class, Endpoint.Empty.class);

  private final Simulation simulation = new Simulation(1);
  private final TestNode source = createNode(1, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void receiversUseASlowLinkWithoutDelayingHeartbeats(int receiverCount) {
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY
                .withBandwidth(50 * MEGABYTE)
                .withLatency(new Latency(1_000_000, 2_000_000)));
    List<TestNode> receivers = new ArrayList<>();
    for (int i = 0; i < receiverCount; i++) {
      receivers.add(createNode(2 + i, 0));
      downloadEndlessly(receivers.getLast());
      simulation.runFor(SECONDS.toNanos(2));
    }
    List<Long> roundTrips = measureHeartbeats(receivers.getFirst());
    long rate = measureRate(receivers, 10);
    assertThat(rate).isGreaterThan(35 * MEGABYTE);
    assertThat(Collections.max(roundTrips)).isLessThan(MILLISECONDS.toNanos(50));
  }

  @Test
  void noisyButUnaffectedDelaysDoNotHoldTheRateBack() {
    TestNode receiver = createNode(2, 150 * MEGABYTE);
    receiver.fsyncLatencyNanos =
        () -> 500_000 + (long) (700_000 * simulation.getRandom().nextExponential());
    downloadEndlessly(receiver);
    simulation.runFor(SECONDS.toNanos(1));
    long rate = measureRate(List.of(receiver), 5);
    assertThat(rate).isBetween(100 * MEGABYTE, 150 * MEGABYTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fsyncLatencyAtEitherEndLimitsTheRate(boolean atSource) {
    TestNode receiver = createNode(2, 0);
    (atSource ? source : receiver).fsyncLatencyNanos = modelDisk(receiver, 30 * MEGABYTE);
    downloadEndlessly(receiver);
    simulation.runFor(SECONDS.toNanos(2));
    long rate = measureRate(List.of(receiver), 5);
    assertThat(rate).isBetween(21 * MEGABYTE, 31 * MEGABYTE);
  }

  @Test
  void congestedSourceDoesNotSlowTheDownloadsFromAnother() {
    TestNode congestedSource = createNode(3, 0);
    TestNode receiver = createNode(2, 100 * MEGABYTE);
    congestedSource.fsyncLatencyNanos = () -> 500_000;
    downloadEndlessly(receiver);
    long blobId = congestedSource.transfer.offerBlob(BLOB);
    fetchRepeatedly(receiver, congestedSource, blobId, BLOB.length);
    simulation.runFor(SECONDS.toNanos(1));
    // The pacer would learn a constant delay as external, so it doubles every 200 ms.
    long startNanos = simulation.getNanoTime();
    congestedSource.fsyncLatencyNanos =
        () -> 5_000_000L << ((simulation.getNanoTime() - startNanos) / MILLISECONDS.toNanos(200));
    simulation.runFor(SECONDS.toNanos(1));
    assertThat(measureRate(List.of(receiver), 2)).isGreaterThan(80 * MEGABYTE);
  }

  @Test
  void lastingRiseOfTheForegroundDelayBecomesTheBaseline() {
    TestNode receiver = createNode(2, 20 * MEGABYTE);
    receiver.fsyncLatencyNanos = () -> 500_000;
    downloadEndlessly(receiver);
    simulation.runFor(SECONDS.toNanos(2));
    receiver.fsyncLatencyNanos = () -> 5_000_000;
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(measureRate(List.of(receiver), 1)).isGreaterThan(18 * MEGABYTE);
    assertThat(measureRate(List.of(receiver), 16)).isGreaterThan(17 * MEGABYTE);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 1000})
  void burstsOfExternalDelayLeaveMostOfTheRate(int meanBurstMillis) {
    TestNode receiver = createNode(2, 100 * MEGABYTE);
    boolean[] disturbed = {false};
    source.process.scheduleRepeatedly(
        MILLISECONDS.toNanos(10),
        () -> disturbed[0] ^= simulation.getRandom().nextInt(meanBurstMillis / 10) == 0);
    source.fsyncLatencyNanos =
        () -> disturbed[0] ? simulation.getRandom().nextLong(3_000_000, 9_000_000) : 500_000;
    downloadEndlessly(receiver);

    long rate = measureRate(List.of(receiver), 30);
    assertThat(rate).isGreaterThan(60 * MEGABYTE);
  }

  /** Both processes run for half of the time, in slices that vary, as under steal. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 15})
  void stealLeavesMuchOfTheRate(int meanSliceMillis) {
    TestNode receiver = createNode(2, 100 * MEGABYTE);
    stealCpu(source, meanSliceMillis);
    stealCpu(receiver, meanSliceMillis);
    downloadEndlessly(receiver);

    long rate = measureRate(List.of(receiver), 20);
    assertThat(rate).isGreaterThan(40 * MEGABYTE);
  }

  @Test
  void suddenLossOfBandwidthDelaysHeartbeatsBriefly() {
    NetworkConditions conditions = NetworkConditions.HEALTHY;
    simulation.getNetwork().setConditions(conditions.withBandwidth(100 * MEGABYTE));
    TestNode receiver = createNode(2, 0);
    downloadEndlessly(receiver);
    simulation.runFor(SECONDS.toNanos(3));
    List<Long> roundTrips = measureHeartbeats(receiver);

    simulation.getNetwork().setConditions(conditions.withBandwidth(10 * MEGABYTE));
    simulation.runFor(SECONDS.toNanos(1));
    assertThat(Collections.max(roundTrips)).isLessThan(MILLISECONDS.toNanos(200));
    roundTrips.clear();
    simulation.runFor(SECONDS.toNanos(5));

    assertThat(Collections.max(roundTrips)).isLessThan(MILLISECONDS.toNanos(20));
  }

  @Test
  void guaranteedRateMakesUpForStallsOfTheProcess() {
    TestNode receiver = createNode(2, MEGABYTE);
    receiver.liveBytesPerSecond = 2 * MEGABYTE;
    downloadEndlessly(receiver);

    for (int period = 0; period < 100; period++) {
      receiver.process.pause();
      simulation.runFor(MILLISECONDS.toNanos(80));
      receiver.process.resume();
      simulation.runFor(MILLISECONDS.toNanos(20));
    }

    assertThat(receiver.transfer.getReceivedBytes() / 10).isBetween(2_400_000L, 3_100_000L);
  }

  @Test
  void capAppliesOnTopOfTheLiveAppendRate() {
    TestNode receiver = createNode(2, MEGABYTE);
    receiver.liveBytesPerSecond = 10 * MEGABYTE;
    downloadEndlessly(receiver);
    assertThat(measureRate(List.of(receiver), 5)).isBetween(10_500_000L, 11_100_000L);
  }

  private TestNode createNode(int nodeId, long maxBytesPerSecond) {
    return new TestNode(
        simulation,
        nodeId,
        TransferOptions.createDefault().withMaxBytesPerSecond(maxBytesPerSecond),
        SegmentStoreOptions.createDefault(0));
  }

  private void stealCpu(TestNode node, int meanSliceMillis) {
    simulation.schedule(
        (long) (MILLISECONDS.toNanos(meanSliceMillis) * simulation.getRandom().nextExponential()),
        () -> {
          if (node.process.isPaused()) {
            node.process.resume();
          } else {
            node.process.pause();
          }
          stealCpu(node, meanSliceMillis);
        });
  }

  /** Keeps two downloads running, so that the end of one leaves no gap. */
  private void downloadEndlessly(TestNode receiver) {
    long blobId = source.transfer.offerBlob(BLOB);
    fetchRepeatedly(receiver, source, blobId, BLOB.length);
    fetchRepeatedly(receiver, source, blobId, BLOB.length * 3 / 4);
  }

  private void fetchRepeatedly(TestNode receiver, TestNode sender, long blobId, int sizeBytes) {
    receiver.transfer.fetchBlob(
        sender.nodeId,
        blobId,
        sizeBytes,
        _ -> fetchRepeatedly(receiver, sender, blobId, sizeBytes));
  }

  private long measureRate(List<TestNode> receivers, int seconds) {
    LongSupplier totalBytes =
        () -> receivers.stream().mapToLong(node -> node.transfer.getReceivedBytes()).sum();
    long startBytes = totalBytes.getAsLong();
    simulation.runFor(SECONDS.toNanos(seconds));
    return (totalBytes.getAsLong() - startBytes) / seconds;
  }

  private List<Long> measureHeartbeats(TestNode sender) {
    List<Long> roundTrips = new ArrayList<>();
    source.messenger.serve(HEARTBEAT, (_, request, responder) -> responder.accept(request));
    sender.process.scheduleRepeatedly(
        MILLISECONDS.toNanos(7),
        () -> {
          long startNanos = simulation.getNanoTime();
          sender.messenger.call(
              source.nodeId,
              HEARTBEAT,
              new Endpoint.Empty(),
              SECONDS.toNanos(1),
              _ -> roundTrips.add(simulation.getNanoTime() - startNanos));
        });
    return roundTrips;
  }

  /** Returns the fsync latency of a disk whose queue holds the bytes that {@code receiver} gets. */
  private LongSupplier modelDisk(TestNode receiver, long bytesPerSecond) {
    long[] drainedBytes = {0};
    receiver.process.scheduleRepeatedly(
        MILLISECONDS.toNanos(1),
        () ->
            drainedBytes[0] =
                Math.min(
                    receiver.transfer.getReceivedBytes(), drainedBytes[0] + bytesPerSecond / 1000));
    return () ->
        500_000
            + SECONDS.toNanos(receiver.transfer.getReceivedBytes() - drainedBytes[0])
                / bytesPerSecond;
  }
}
