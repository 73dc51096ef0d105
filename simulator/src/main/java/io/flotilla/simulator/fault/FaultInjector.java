package io.flotilla.simulator.fault;

import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects faults at random times, each for a random duration. A run uses only a random subset of
 * the kinds, because a mix of all of them rarely lets one kind go deep.
 */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final List<Fault> faults;
  private final int maxIntervalMillis;
  private final int maxDurationMillis;
  private final List<Runnable> endActions = new ArrayList<>();
  private boolean stopped;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    RandomGenerator random = cluster.getRandom();
    List<Fault> all = new ArrayList<>(new NetworkFaults(cluster).listFaults());
    all.addAll(new ProcessFaults(cluster).listFaults());
    all.addAll(new DiskLossFaults(cluster).listFaults());
    Fault required = cluster.pickElement(all);
    double inclusionProbability = random.nextDouble(0.1, 1);
    this.faults =
        Stream.concat(
                Stream.of(required),
                all.stream().filter(_ -> random.nextDouble() < inclusionProbability))
            .toList();
    this.maxIntervalMillis = 500 << random.nextInt(4);
    this.maxDurationMillis = 500 << random.nextInt(4);
  }

  public void start() {
    cluster.scheduleWithin(0, maxIntervalMillis, this::injectFault);
  }

  /** Ends all faults. */
  public void stop() {
    stopped = true;
    List.copyOf(endActions).forEach(this::endFault);
    cluster.listNodes().forEach(SimulatedNode::start);
  }

  private void injectFault() {
    if (!stopped) {
      Runnable endAction = cluster.pickElement(faults).inject();
      endActions.add(endAction);
      cluster.scheduleWithin(0, maxDurationMillis, () -> endFault(endAction));
      start();
    }
  }

  private void endFault(Runnable endAction) {
    if (endActions.remove(endAction)) {
      cluster.getLog().recordEvent("End of a fault");
      endAction.run();
    }
  }
}
