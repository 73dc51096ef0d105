package io.flotilla.simulator.fault;

import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults, each for a random duration: at random times, or within milliseconds of a certain
 * message and at its sender or recipient. A run uses only a random subset of the kinds, because a
 * mix of all of them rarely lets one kind go deep.
 */
public final class FaultInjector {
  /** One fault in this many outlasts the controller's timeouts. */
  private static final int LONG_FAULT_PERIOD = 40;

  private static final int MAX_LONG_FAULT_MILLIS = 30_000;

  private final SimulatedCluster cluster;
  private final Targets targets;
  private final MessageFaults messageFaults;
  private final NetworkFaults networkFaults;
  private final LossGate lossGate;
  private final JointPhaseDetector jointPhases;
  private final boolean splitsJointGroups;
  private final Fault decidingVoterFault;

  /** Whether that fault also has a timer of its own. Its variants are too rare otherwise. */
  private final boolean repeatsDecidingVoterFault;

  /** Whether each fault also makes some topologies stale, which matters only during a change. */
  private final boolean repeatsStaleTopologyFault;

  /** These last from {@link #start} to {@link #stop}, because they affect only rare events. */
  private final List<Fault> continuousFaults;

  private final FileRepairs fileRepairs;
  private final List<Fault> faults;
  private final int maxIntervalMillis;
  private final int maxDurationMillis;
  private final List<Runnable> endActions = new ArrayList<>();

  /** Invalidates the scheduled injections of an earlier start. */
  private int stopCount;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.targets = new Targets(cluster);
    this.messageFaults = MessageFaults.install(cluster);
    RandomGenerator random = cluster.getRandom();
    this.networkFaults = new NetworkFaults(cluster, targets);
    this.jointPhases = new JointPhaseDetector(cluster);
    this.splitsJointGroups = random.nextBoolean();
    List<Fault> all = new ArrayList<>(networkFaults.listFaults());
    all.addAll(messageFaults.listFaults());
    all.addAll(new ProcessFaults(cluster, targets).listFaults());
    all.addAll(new ElectionFaults(cluster, targets, networkFaults).listFaults());
    this.lossGate = LossGate.install(cluster);
    DiskOperator.install(cluster, lossGate);
    Backups backups = Backups.install(cluster);
    this.fileRepairs = new FileRepairs(cluster, lossGate);
    all.addAll(new FileFaults(cluster, targets, lossGate, fileRepairs).listFaults());
    all.addAll(new DiskSpaceFaults(cluster, targets).listFaults());
    all.addAll(new DiskLossFaults(cluster, targets, lossGate, backups).listFaults());
    this.decidingVoterFault = new DecidingVoterFault(cluster, networkFaults, lossGate, backups);
    this.repeatsDecidingVoterFault = random.nextInt(3) == 0;
    all.add(decidingVoterFault);
    all.add(new FormerMemberFault(cluster));
    this.repeatsStaleTopologyFault = random.nextBoolean();
    this.continuousFaults =
        Stream.<Fault>of(
                messageFaults::delayManyKinds,
                messageFaults::delayHandoffs,
                messageFaults::replayAfterSameKind,
                new LearnerCopyFault(cluster, messageFaults))
            .filter(_ -> random.nextBoolean())
            .toList();
    Fault required = cluster.pickElement(all);
    double inclusionProbability = random.nextDouble(0.05, 1);
    this.faults =
        Stream.concat(
                Stream.of(required),
                all.stream().filter(_ -> random.nextDouble() < inclusionProbability))
            .toList();
    this.maxIntervalMillis = 250 << random.nextInt(5);
    this.maxDurationMillis = 250 << random.nextInt(5);
  }

  public void start() {
    continuousFaults.forEach(fault -> endActions.add(fault.inject()));
    if (splitsJointGroups) {
      messageFaults.setReplicationListener(this::splitJointGroup);
    }
    scheduleNextFault();
    if (repeatsDecidingVoterFault) {
      scheduleDecidingVoterFault();
    }
  }

  /** {@code supplier} gives the fewest voters that the operator's requests can leave in a group. */
  public void setVoterCountBound(IntSupplier supplier) {
    lossGate.setVoterCountBound(supplier);
  }

  /** Returns whether a disk can have damage that its node has not noticed yet. */
  public boolean mayHaveLatentDamage() {
    return lossGate.areLossesForbidden();
  }

  /**
   * Returns whether a node can still lack synced writes, so that its disk must not be confirmed.
   */
  public boolean hasOutdatedNode() {
    return lossGate.hasOutdatedNode();
  }

  /** Ends the losses of single disks, because a recovered group has only one copy at first. */
  public MajorityLoss replaceDiskLossByMajorityLoss() {
    lossGate.forbidLosses();
    return new MajorityLoss(cluster, messageFaults, new MajorityRestore(cluster, lossGate));
  }

  private void scheduleDecidingVoterFault() {
    scheduleUnlessStopped(
        stopCount,
        /* maxDelayMillis= */ 500,
        () -> {
          scheduleEnd(decidingVoterFault.inject());
          scheduleDecidingVoterFault();
        });
  }

  private void scheduleNextFault() {
    int count = stopCount;
    scheduleUnlessStopped(
        count,
        maxIntervalMillis,
        () -> {
          if (cluster.getRandom().nextInt(3) == 0) {
            injectFault();
          } else {
            messageFaults.armTrigger(
                addresses -> scheduleUnlessStopped(count, 2, () -> injectFaultAt(addresses)));
          }
          scheduleNextFault();
        });
  }

  /** Ends all faults. */
  public void stop() {
    stopCount++;
    messageFaults.setReplicationListener(_ -> {});
    List.copyOf(endActions).forEach(this::endFault);
    cluster.listNodes().forEach(SimulatedNode::start);
  }

  /** Returns the description of a damaged file that is not repaired yet, or null. */
  public @Nullable String findPendingRepair() {
    return fileRepairs.findPendingRepair();
  }

  private void scheduleUnlessStopped(int expectedStopCount, int maxDelayMillis, Runnable task) {
    cluster.scheduleWithin(
        0,
        maxDelayMillis,
        () -> {
          if (stopCount == expectedStopCount) {
            task.run();
          }
        });
  }

  private void injectFaultAt(List<String> addresses) {
    cluster.getLog().recordEvent("Trigger: addresses={}", addresses);
    targets.setFocus(addresses);
    injectFault();
    targets.setFocus(List.of());
  }

  private void splitJointGroup(String senderAddress) {
    List<SimulatedNode> side = jointPhases.findSingleMajority(cluster.getNode(senderAddress));
    if (!side.isEmpty() && cluster.getRandom().nextBoolean()) {
      cluster.getLog().recordEvent("Fault in a joint configuration");
      scheduleEnd(networkFaults.isolateNodes(side));
    }
  }

  private void injectFault() {
    if (repeatsStaleTopologyFault) {
      scheduleEnd(messageFaults.dropTopologyRequests());
    }
    scheduleEnd(cluster.pickElement(faults).inject());
  }

  private void scheduleEnd(Runnable endAction) {
    endActions.add(endAction);
    boolean longFault = cluster.getRandom().nextInt(LONG_FAULT_PERIOD) == 0;
    cluster.scheduleWithin(
        0, longFault ? MAX_LONG_FAULT_MILLIS : maxDurationMillis, () -> endFault(endAction));
  }

  private void endFault(Runnable endAction) {
    if (endActions.remove(endAction)) {
      cluster.getLog().recordEvent("End of a fault");
      endAction.run();
    }
  }
}
