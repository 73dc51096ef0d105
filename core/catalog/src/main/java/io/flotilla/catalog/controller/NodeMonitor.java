package io.flotilla.catalog.controller;

import io.flotilla.cluster.protocol.CleanerStall;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Member;
import io.flotilla.raft.StallCause;
import io.flotilla.schema.Release;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the reports say about nodes and group leaders. A new catalog leader starts without it. */
final class NodeMonitor {
  private static final long RESIGNATION_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The leader of a group according to its latest report. */
  record Leader(int nodeId, long term, NodeReport.Leadership leadership) {
    NodeReport.@Nullable MemberStatus findStatus(Member member) {
      return leadership.members().stream()
          .filter(s -> s.member().equals(member))
          .findFirst()
          .orElse(null);
    }

    boolean isResponsive(Member member) {
      NodeReport.MemberStatus status = findStatus(member);
      return status != null && status.responsive() && !status.regressed();
    }

    boolean isCurrent(Member member) {
      NodeReport.MemberStatus status = findStatus(member);
      return status != null
          && isResponsive(member)
          && status.lagMillis() <= GroupHealth.MAX_LAG_MILLIS;
    }

    boolean isRegressed(Member member) {
      NodeReport.MemberStatus status = findStatus(member);
      return status != null && status.regressed();
    }
  }

  private record Contact(NodeReport report, long receivedNanos, long upSinceNanos) {}

  private final Scheduler scheduler;
  private final long downTimeoutNanos;
  private final long startNanos;
  private final Int2ObjectMap<Contact> contacts = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Leader> leaders = new Int2ObjectOpenHashMap<>();
  private final AbsentNodes absences = new AbsentNodes();
  private final FlappingNodes flappingNodes = new FlappingNodes();
  private final IntSet unreachableIds = new IntOpenHashSet();
  private final Int2LongMap fullSinceNanos = new Int2LongOpenHashMap();
  private final Int2LongMap lastResigningNanos = new Int2LongOpenHashMap();

  NodeMonitor(Scheduler scheduler, long downTimeoutNanos) {
    this.scheduler = scheduler;
    this.downTimeoutNanos = downTimeoutNanos;
    this.startNanos = scheduler.getNanoTime();
  }

  /** Returns the process of the node's last recorded report, or 0 without one. */
  long getProcessId(int nodeId) {
    return hasReported(nodeId) ? contacts.get(nodeId).report().processId() : 0;
  }

  boolean isOutdated(NodeReport report) {
    int nodeId = report.node().nodeId();
    return report.processId() == getProcessId(nodeId)
        && report.sequence() <= contacts.get(nodeId).report().sequence();
  }

  /** Records a report, and returns whether it shows a change of replicas, leaders or members. */
  boolean recordReport(NodeReport report) {
    int nodeId = report.node().nodeId();
    long now = scheduler.getNanoTime();
    Contact last = contacts.get(nodeId);
    if (last != null
        && !last.report().stopping()
        && (isDown(nodeId) || last.report().processId() != report.processId())) {
      flappingNodes.recordReturn(
          nodeId,
          last.report().replicas().stream().anyMatch(replica -> replica.leadership() != null),
          now);
    }
    boolean changed;
    if (last != null && last.report().processId() == report.processId()) {
      changed = !listReplicaIds(last.report()).equals(listReplicaIds(report));
      contacts.put(nodeId, new Contact(report, now, isUp(nodeId) ? last.upSinceNanos() : now));
    } else {
      changed = true;
      contacts.put(nodeId, new Contact(report, now, now));
    }
    unreachableIds.remove(nodeId);
    absences.handleReport(nodeId);
    if (getUsableDiskBytes(nodeId) < 0) {
      fullSinceNanos.putIfAbsent(nodeId, now);
    } else {
      fullSinceNanos.remove(nodeId);
    }
    if (isResigning(nodeId)) {
      lastResigningNanos.put(nodeId, now);
    }
    for (NodeReport.Replica replica : report.replicas()) {
      Leader known = leaders.get(replica.groupId());
      NodeReport.Leadership leadership = replica.leadership();
      if (leadership != null && !isBehindLastLeader(replica, leadership)) {
        leaders.put(replica.groupId(), new Leader(nodeId, replica.term(), leadership));
        changed |=
            known == null
                || known.term() != replica.term()
                || known.leadership().configuration().index() != leadership.configuration().index()
                || known.leadership().configurationCommitted()
                    != leadership.configurationCommitted();
      }
    }
    return changed;
  }

  /**
   * Returns whether the leader {@code replica} has an earlier term than the last recorded one, or
   * lacks an entry that the latter has committed. It is then deposed, or its quorum is rolled back.
   */
  boolean isBehindLastLeader(NodeReport.Replica replica, NodeReport.Leadership leadership) {
    if (replica.term() < getLastLeaderTerm(replica.groupId())) {
      return true;
    }
    List<EntryId> knownEntries = listCommittedEntries(replica.groupId());
    List<EntryId> entries = leadership.committedEntries();
    return replica.groupId() != Topology.CATALOG_GROUP_ID
        && !knownEntries.isEmpty()
        && !entries.isEmpty()
        && Recovery.getGeneration(entries.getLast().index())
            == Recovery.getGeneration(knownEntries.getLast().index())
        && TermHistory.createFromReport(entries).excludesEntry(knownEntries.getLast());
  }

  private static List<Long> listReplicaIds(NodeReport report) {
    return report.replicas().stream().map(NodeReport.Replica::replicaId).toList();
  }

  FlappingNodes getFlappingNodes() {
    return flappingNodes;
  }

  AbsentNodes getAbsences() {
    return absences;
  }

  void recordRefusedConnection(int nodeId) {
    unreachableIds.add(nodeId);
  }

  boolean hasReported(int nodeId) {
    return contacts.containsKey(nodeId);
  }

  /** Returns the last report of each node, also of one that is down. */
  Stream<NodeReport> streamReports() {
    return contacts.values().stream().map(Contact::report);
  }

  boolean isUp(int nodeId) {
    return hasReported(nodeId) && !isDown(nodeId);
  }

  /** A node that has not had the time to report to this leader is neither up nor down. */
  boolean isDown(int nodeId) {
    return unreachableIds.contains(nodeId) || isSilentFor(nodeId, downTimeoutNanos);
  }

  boolean isSilentFor(int nodeId, long durationNanos) {
    Contact contact = contacts.get(nodeId);
    return scheduler.getNanoTime() - (contact == null ? startNanos : contact.receivedNanos())
        >= durationNanos;
  }

  /** Returns whether the node is up and not about to exit. */
  boolean isServing(int nodeId) {
    return isUp(nodeId) && !contacts.get(nodeId).report().stopping();
  }

  boolean isServingFor(int nodeId, long durationNanos) {
    return isServing(nodeId)
        && scheduler.getNanoTime() - contacts.get(nodeId).upSinceNanos() >= durationNanos;
  }

  /** Returns the latency of the node's slowest recent WAL write, or 0 if it is idle or down. */
  long getSyncLatencyNanos(int nodeId) {
    return isUp(nodeId) ? contacts.get(nodeId).report().syncLatencyNanos() : 0;
  }

  long getMaxHeapBytes(int nodeId) {
    return hasReported(nodeId) ? contacts.get(nodeId).report().maxHeapBytes() : 0;
  }

  @Nullable Release findRelease(int nodeId) {
    return isUp(nodeId) ? contacts.get(nodeId).report().release() : null;
  }

  /** Returns whether the node runs a release that does not support {@code formatVersion}. */
  boolean hasOutdatedRelease(int nodeId, int formatVersion) {
    Release release = findRelease(nodeId);
    return release != null && release.formatVersion() < formatVersion;
  }

  List<NodeReport.DivergedReplica> listDivergedReplicas(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact == null ? List.of() : contact.report().divergedReplicas();
  }

  Map<Integer, Integer> getNearlyFullOffsetsPartitions(int nodeId) {
    return isUp(nodeId) ? contacts.get(nodeId).report().nearlyFullOffsetsPartitions() : Map.of();
  }

  Map<Integer, CleanerStall> getCleanerStalls(int nodeId) {
    return isUp(nodeId) ? contacts.get(nodeId).report().cleanerStalls() : Map.of();
  }

  /** Is true also for a node that has not had the time to report to this leader. */
  boolean mayHaveMigratingClients(int nodeId) {
    return !isDown(nodeId)
        && (!hasReported(nodeId) || contacts.get(nodeId).report().migratingClients());
  }

  boolean hasHungStateDisk(int nodeId) {
    return isUp(nodeId) && contacts.get(nodeId).report().stateDiskHung();
  }

  boolean hasReachedProducerLimit(int nodeId) {
    return isUp(nodeId) && contacts.get(nodeId).report().producerLimitReached();
  }

  long getFreeDiskBytes(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact == null ? 0 : contact.report().freeDiskBytes();
  }

  /** Returns the free space beyond the node's reserve, which is negative on a full disk. */
  long getUsableDiskBytes(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact == null
        ? 0
        : contact.report().freeDiskBytes() - contact.report().reservedDiskBytes();
  }

  @Nullable StallCause findStallCause(int nodeId) {
    return isUp(nodeId) ? contacts.get(nodeId).report().stallCause() : null;
  }

  boolean hasStalledDisk(int nodeId) {
    StallCause cause = findStallCause(nodeId);
    return cause == StallCause.WRITES || cause == StallCause.READS;
  }

  /** Returns whether the node hands over its leaderships by itself: it is full or stalled. */
  boolean isResigning(int nodeId) {
    return isFullFor(nodeId, 0) || findStallCause(nodeId) != null;
  }

  boolean hasResignedRecently(int nodeId) {
    return lastResigningNanos.containsKey(nodeId)
        && scheduler.getNanoTime() - lastResigningNanos.get(nodeId) < RESIGNATION_EXPIRY_NANOS;
  }

  boolean isFullFor(int nodeId, long durationNanos) {
    return fullSinceNanos.containsKey(nodeId)
        && scheduler.getNanoTime() - fullSinceNanos.get(nodeId) >= durationNanos;
  }

  /** Returns the size of a replica according to the last leader, even if that leads no more. */
  long getStoredBytes(int groupId) {
    Leader leader = leaders.get(groupId);
    return leader == null ? 0 : leader.leadership().storedBytes();
  }

  /** Returns the highest term in which a leader of the group has reported, or 0. */
  long getLastLeaderTerm(int groupId) {
    Leader leader = leaders.get(groupId);
    return leader == null ? 0 : leader.term();
  }

  /** Returns what the last leader of the group has reported, even if that leads no more. */
  List<EntryId> listCommittedEntries(int groupId) {
    Leader leader = leaders.get(groupId);
    return leader == null ? List.of() : leader.leadership().committedEntries();
  }

  NodeReport.@Nullable Replica findReplica(int groupId, Member member) {
    NodeReport.Replica replica = findReplicaOn(groupId, member.nodeId());
    return replica != null && replica.replicaId() == member.replicaId() ? replica : null;
  }

  /** Returns whether {@code member} runs. It acknowledges appends also while it copies segments. */
  boolean isServingReplica(int groupId, Member member) {
    return isServing(member.nodeId()) && findReplica(groupId, member) != null;
  }

  /** Returns whether {@code member} runs, and has no segment to copy, repair or verify. */
  boolean isIntact(int groupId, Member member) {
    NodeReport.Replica replica = findReplica(groupId, member);
    return isServing(member.nodeId()) && replica != null && replica.remainingCopyBytes() == 0;
  }

  @Nullable Leader findLeader(int groupId) {
    Leader leader = leaders.get(groupId);
    if (leader == null || !isUp(leader.nodeId())) {
      return null;
    }
    NodeReport.Replica replica = findReplicaOn(groupId, leader.nodeId());
    return replica != null && replica.leadership() != null && replica.term() == leader.term()
        ? leader
        : null;
  }

  private NodeReport.@Nullable Replica findReplicaOn(int groupId, int nodeId) {
    Contact contact = contacts.get(nodeId);
    if (contact != null) {
      for (NodeReport.Replica replica : contact.report().replicas()) {
        if (replica.groupId() == groupId) {
          return replica;
        }
      }
    }
    return null;
  }
}
