package io.flotilla.simulator.fault;

import io.flotilla.common.codec.Codec;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the reports on the network, without the product's rules, whether a restarted node
 * has the evidence to continue without a silent voter.
 */
final class WitnessedFailures {
  private static final String REPORT_ENDPOINT = "report-run";
  private static final Codec<RunReport> REPORT_CODEC = Codec.create(RunReport.class);

  /** Allows a node to store its contacts. */
  private static final long MIN_STABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Has the encoding of a request to {@link #REPORT_ENDPOINT}. */
  private record RunReport(
      long directoryId,
      long startId,
      long reportNumber,
      long durableSequence,
      List<Integer> contactNodeIds,
      boolean idle) {}

  /** The last report that a process sent while its disk was confirmed. */
  private static final class SentReport {
    final RunReport report;
    final int startCount;
    final String bootId;
    final long contactChangeNanos;
    final Set<Long> callIds = new HashSet<>();
    final Map<SimulatedNode, Integer> startCountsByWitness = new HashMap<>();
    boolean contactsStored;

    SentReport(RunReport report, SimulatedNode sender, long contactChangeNanos) {
      this.report = report;
      this.contactChangeNanos = contactChangeNanos;
      startCount = sender.getStartCount();
      bootId = sender.getMachine().getBootId();
    }
  }

  private record Voter(SimulatedNode node, int groupId) {
    boolean hasReplica() {
      return node.getReplicaStatuses().containsKey(groupId);
    }
  }

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, SentReport> reportsBySender = new HashMap<>();

  /**
   * The last report before a reboot, if any, for each voter that its node has not created since. A
   * confirmed disk says nothing about such a voter, which a rollback can have removed.
   */
  private final Map<Voter, @Nullable SentReport> reportsByAbsentVoter = new HashMap<>();

  private final Map<SimulatedNode, String> bootIdsBySender = new HashMap<>();

  private WitnessedFailures(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static WitnessedFailures install(SimulatedCluster cluster) {
    var failures = new WitnessedFailures(cluster);
    cluster.addFrameListener(failures::inspectFrame);
    return failures;
  }

  /**
   * Returns whether {@code node} has intact disks and either has not rebooted since its state in
   * {@code groupId} was confirmed, or was last heard without {@code silentNodeId} by a process that
   * still runs.
   */
  boolean hasEvidence(SimulatedNode node, int groupId, int silentNodeId) {
    SentReport sent =
        reportsByAbsentVoter.getOrDefault(new Voter(node, groupId), reportsBySender.get(node));
    if (sent == null || node.hasDamagedDisk()) {
      return false;
    }
    List<Integer> contactNodeIds = sent.report.contactNodeIds;
    return sent.bootId.equals(node.getMachine().getBootId())
        || (node.getStartCount() == sent.startCount + 1
            && sent.contactsStored
            && !contactNodeIds.contains(silentNodeId)
            && sent.startCountsByWitness.entrySet().stream()
                .anyMatch(
                    witness ->
                        contactNodeIds.contains(witness.getKey().getNodeId())
                            && witness.getKey().findNode() != null
                            && witness.getKey().getStartCount() == witness.getValue()));
  }

  private void inspectFrame(SimulatedNode sender, byte[] frame) {
    String bootId = sender.getMachine().getBootId();
    String previousBootId = bootIdsBySender.put(sender, bootId);
    if (previousBootId != null && !previousBootId.equals(bootId)) {
      recordAbsentVoters(sender);
    }
    if (MessageFaults.isResponseOf(REPORT_ENDPOINT, frame)) {
      for (SentReport sent : reportsBySender.values()) {
        if (sent.callIds.contains(-MessageFaults.getCallId(frame))) {
          sent.startCountsByWitness.put(sender, sender.getStartCount());
        }
      }
    } else if (MessageFaults.isRequestOf(REPORT_ENDPOINT, frame)
        && sender.isRunningOnConfirmedDisk()) {
      recordReport(sender, frame);
    }
  }

  private void recordAbsentVoters(SimulatedNode node) {
    cluster
        .getGroupStatuses()
        .forEach(
            (groupId, status) -> {
              var voter = new Voter(node, groupId);
              if (!voter.hasReplica()
                  && !reportsByAbsentVoter.containsKey(voter)
                  && status.configuration().listVoters().stream()
                      .anyMatch(member -> member.nodeId() == node.getNodeId())) {
                reportsByAbsentVoter.put(voter, reportsBySender.get(node));
              }
            });
  }

  private void recordReport(SimulatedNode sender, byte[] frame) {
    reportsByAbsentVoter
        .keySet()
        .removeIf(voter -> voter.node.equals(sender) && voter.hasReplica());
    RunReport report = REPORT_CODEC.decode(MessageFaults.getPayload(frame));
    SentReport sent = reportsBySender.get(sender);
    long nowNanos = cluster.getNanoTime();
    if (sent == null
        || sent.report.startId != report.startId
        || !sent.report.contactNodeIds.equals(report.contactNodeIds)) {
      sent = new SentReport(report, sender, nowNanos);
    } else if (sent.report.reportNumber != report.reportNumber) {
      sent = new SentReport(report, sender, sent.contactChangeNanos);
    }
    reportsBySender.put(sender, sent);
    sent.callIds.add(MessageFaults.getCallId(frame));
    sent.contactsStored = sender.getLastSyncNanos() > sent.contactChangeNanos + MIN_STABLE_NANOS;
  }
}
