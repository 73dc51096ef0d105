package io.flotilla.server.monitoring;

import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.monitoring.NodeSample;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.schema.Release;
import io.flotilla.transfer.TransferStatus;

/** The series of one node and its replicas. Their number does not depend on the partitions. */
final class NodeSeries {
  private NodeSeries() {}

  static void addSeries(Exposition output, NodeSample sample) {
    output.addGauge(
        "supported_format_version",
        "The latest format version of this node's release.",
        Release.CURRENT.formatVersion(),
        "release",
        Release.CURRENT.name());
    output.addGauge(
        "format_version",
        "The cluster's format version, as this node knows it.",
        sample.formatVersion());
    addTotals(output, sample.totals());
    addDisk(output, sample);
    addTransfer(output, sample.transfer());
    sample.replicas().forEach(replica -> addReplica(output, replica));
  }

  private static void addTotals(Exposition output, NodeMetrics.Totals totals) {
    output.addHistogram(
        "append_latency_seconds",
        "Time from a batch's arrival in its leader's queue until it is committed and applied.",
        totals.appendLatency());
    output.addHistogram(
        "read_latency_seconds",
        "Time for a fetch to confirm the leadership and read the stored records, without waiting for new ones.",
        totals.readLatency());
    output.addHistogram(
        "seal_duration_seconds",
        "Time from a partition's applied seal until its destination confirms the activation.",
        totals.sealDuration());
    output.addCounter(
        "append_bytes",
        "Bytes of appends that this node has committed as a leader.",
        totals.appendedBytes());
    output.addCounter("read_bytes", "Bytes of batches returned to fetches.", totals.readBytes());
    totals
        .appendErrorCounts()
        .forEach(
            (error, count) ->
                output.addCounter(
                    "append_errors", "Batches answered with an error.", count, "error", error));
    totals
        .readErrorCounts()
        .forEach(
            (error, count) ->
                output.addCounter(
                    "read_errors",
                    "Partitions of fetches answered with an error.",
                    count,
                    "error",
                    error));
    output.addCounter(
        "elections",
        "Elections that this node has won, including leadership transfers.",
        totals.electionCount());
    String forwardedHelp = "Batches that this node has passed to the leader of their partition.";
    output.addCounter(
        "forwarded_appends", forwardedHelp, totals.migratedAppendCount(), "reason", "migration");
    output.addCounter(
        "forwarded_appends", forwardedHelp, totals.forwardedAppendCount(), "reason", "client");
    output.addCounter(
        "migration_redirects",
        "Responses that have named the new leader of a partition that this node has handed over.",
        totals.migrationRedirectCount());
  }

  private static void addDisk(Exposition output, NodeSample sample) {
    output.addHistogram(
        "fsync_latency_seconds",
        "Time to write and sync one batch of the write-ahead log.",
        sample.fsyncLatency());
    output.addGauge(
        "wal_pending_bytes",
        "Bytes of the write-ahead log that are not durable yet.",
        sample.walPendingBytes());
    output.addGauge(
        "wal_retained_bytes",
        "Bytes of the write-ahead log that a restart would replay.",
        sample.walRetainedBytes());
    output.addGauge(
        "producer_states",
        "Pairs of idempotent producer and partition in memory.",
        sample.producerRowCount());
    output.addGauge(
        "producer_states_max",
        "Pairs from which new producers are refused.",
        sample.maxProducerRowCount());
    output.addGauge(
        "disk_unconfirmed_replicas",
        "Replicas that wait for other voters, or for a confirmation of the disk.",
        sample.confirmableReplicaCount());
    output.addGauge(
        "disk_free_bytes", "Free space of the data disk.", sample.diskSpace().freeBytes());
    output.addGauge("disk_size_bytes", "Size of the data disk.", sample.diskSpace().totalBytes());
    output.addGauge(
        "disk_reserved_bytes",
        "Free space below which the node is full.",
        sample.reservedDiskBytes());
  }

  private static void addTransfer(Exposition output, TransferStatus transfer) {
    output.addCounter(
        "transfer_received_bytes",
        "Bytes copied from other nodes for catch-ups, moves and repairs.",
        transfer.receivedBytes());
    output.addGauge(
        "transfer_allowed_bytes_per_second",
        "Paced rate of copies to this node, or 0 without copies.",
        transfer.allowedBytesPerSecond());
    transfer
        .limitedNanos()
        .forEach(
            (limit, nanos) ->
                output.addCounter(
                    "transfer_limited_seconds",
                    "Time with copies to this node, by what limited their rate.",
                    nanos / 1e9,
                    "limit",
                    limit));
  }

  private static void addReplica(Exposition output, NodeSample.ReplicaSample replica) {
    Object[] labels = {"group", replica.groupId()};
    RaftStatus status = replica.status();
    output.addFlag(
        "replica_is_leader", "Whether the replica leads its group.", replica.leading(), labels);
    output.addFlag("replica_is_voter", "Whether the replica is a voter.", replica.voter(), labels);
    output.addFlag(
        "replica_has_leader",
        "Whether the replica knows a leader.",
        status.leader() != null,
        labels);
    output.addGauge("replica_term", "Raft term of the replica.", status.term(), labels);
    output.addGauge(
        "replica_unapplied_entries",
        "Log entries that the replica has and has not applied.",
        status.lastIndex() - status.appliedIndex(),
        labels);
    output.addGauge(
        "replica_partitions",
        "Partitions that the replica's group owns.",
        replica.usage().partitionCount(),
        labels);
    output.addGauge(
        "replica_stored_bytes",
        "Size of the replica's segments.",
        replica.usage().storedBytes(),
        labels);
    output.addGauge(
        "replica_remote_history_bytes",
        "History of moved partitions that the group has not adopted yet.",
        replica.usage().remoteBytes(),
        labels);
    output.addGauge(
        "replica_catch_up_remaining_bytes",
        "Bytes that the replica has yet to copy in order to catch up.",
        replica.remainingCopyBytes(),
        labels);
    for (MemberStatus member : status.members()) {
      Object[] memberLabels = {
        "group", replica.groupId(),
        "member_node", member.member().nodeId(),
        "member_replica", member.member().replicaId(),
        "role", status.configuration().isVoter(member.member()) ? "voter" : "learner"
      };
      output.addGauge(
          "member_lag_seconds",
          "On a leader: time that the member takes to sync an entry.",
          member.lagNanos() / 1e9,
          memberLabels);
      output.addGauge(
          "member_lag_entries",
          "On a leader: log entries that the member has not synced.",
          status.lastIndex() - member.matchIndex(),
          memberLabels);
    }
  }
}
