package io.flotilla.simulated;

/**
 * The quality of the whole network.
 *
 * @param latency one way
 * @param reorderProbability the share of frames that are delayed by up to {@code
 *     maxReorderDelayNanos}, so that later frames pass them; other frames of a lane stay in order
 * @param bytesPerSecond the outgoing bandwidth of each machine, shared by its lanes; 0 is unlimited
 */
public record NetworkConditions(
    Latency latency,
    double lossProbability,
    double duplicationProbability,
    double reorderProbability,
    long maxReorderDelayNanos,
    long bytesPerSecond) {

  /** A healthy LAN; the initial conditions. */
  public static final NetworkConditions HEALTHY =
      new NetworkConditions(new Latency(50_000, 500_000), 0, 0, 0, 0, 0);

  public NetworkConditions withLatency(Latency newLatency) {
    return new NetworkConditions(
        newLatency,
        lossProbability,
        duplicationProbability,
        reorderProbability,
        maxReorderDelayNanos,
        bytesPerSecond);
  }

  public NetworkConditions withLoss(double probability) {
    return new NetworkConditions(
        latency,
        probability,
        duplicationProbability,
        reorderProbability,
        maxReorderDelayNanos,
        bytesPerSecond);
  }

  public NetworkConditions withDuplication(double probability) {
    return new NetworkConditions(
        latency,
        lossProbability,
        probability,
        reorderProbability,
        maxReorderDelayNanos,
        bytesPerSecond);
  }

  public NetworkConditions withReordering(double probability, long maxDelayNanos) {
    return new NetworkConditions(
        latency,
        lossProbability,
        duplicationProbability,
        probability,
        maxDelayNanos,
        bytesPerSecond);
  }

  public NetworkConditions withBandwidth(long newBytesPerSecond) {
    return new NetworkConditions(
        latency,
        lossProbability,
        duplicationProbability,
        reorderProbability,
        maxReorderDelayNanos,
        newBytesPerSecond);
  }
}
