package io.flotilla.node.recovery;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.ManifestFiles;
import io.flotilla.node.persistence.ManifestReplay;
import io.flotilla.node.persistence.RecoveredStorage;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.wal.ReplacedLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that the node gave up when it found lost writes, and that no later replica has
 * superseded. They never vote again, but a {@link Recovery} can continue from one, as after the
 * restore of all data directories. Their logs stay on disk until then.
 */
public final class QuarantinedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantinedReplicas.class);

  private record Candidate(Manifest manifest, Recovery.ReplicaPosition position) {}

  private final NodeRuntime runtime;
  private final NodeTuning tuning;
  private final int localNodeId;
  private final ClusterInfo clusterInfo;
  private final ReplicaHost host;
  private final ManifestFiles files;
  private final IoExecutor executor;
  private final Map<Integer, Candidate> candidatesByGroup = new TreeMap<>();

  /** Includes the groups whose manifest is missing or damaged, so that they have no candidate. */
  private final Set<Integer> groupIds = new TreeSet<>();

  private QuarantinedReplicas(
      NodeRuntime runtime,
      NodeTuning tuning,
      int localNodeId,
      ClusterInfo clusterInfo,
      ReplicaHost host,
      ManifestFiles files) {
    this.runtime = runtime;
    this.tuning = tuning;
    this.localNodeId = localNodeId;
    this.clusterInfo = clusterInfo;
    this.host = host;
    this.files = files;
    executor = runtime.createIoExecutor("set-aside");
  }

  /**
   * Blocks, because a survey takes a late answer for the absence of a replica. {@code host} has
   * started.
   */
  public static QuarantinedReplicas readReplicas(
      NodeRuntime runtime,
      NodeTuning tuning,
      int localNodeId,
      ClusterInfo clusterInfo,
      ReplicaHost host,
      RecoveredStorage storage)
      throws IOException {
    var replicas =
        new QuarantinedReplicas(
            runtime, tuning, localNodeId, clusterInfo, host, storage.getManifestFiles());
    for (Manifest manifest :
        storage.getManifestFiles().readSetAsideManifests(clusterInfo.getClusterId())) {
      if (manifest.raftState().snapshotIndex() > 0) {
        replicas.addCandidate(manifest);
      }
    }
    replicas.groupIds.addAll(storage.getManifestFiles().listSetAsideGroupIds());
    replicas.groupIds.addAll(storage.getLostReplicaIds().keySet());
    host.getRemovalCheck().setDiscardedLogTest(replicas::isAheadOf);
    return replicas;
  }

  Recovery.@Nullable ReplicaPosition findPosition(int groupId) {
    Candidate candidate = findCandidate(groupId);
    return candidate == null ? null : candidate.position;
  }

  /**
   * Passes the manifest with its whole log to {@code callback}, or null at once if there is none.
   */
  void loadManifest(int groupId, Consumer<@Nullable Manifest> callback) {
    Candidate candidate = findCandidate(groupId);
    if (candidate == null) {
      callback.accept(null);
    } else {
      executor.submit(
          () -> replayLog(candidate.manifest),
          manifest -> callback.accept(isSuperseded(groupId) ? null : manifest));
    }
  }

  private @Nullable Candidate findCandidate(int groupId) {
    return isSuperseded(groupId) ? null : candidatesByGroup.get(groupId);
  }

  List<Integer> listGroupIds() {
    return List.copyOf(groupIds);
  }

  /** Precedes the release of the replica's segments. */
  void discardReplica(int groupId, boolean keepsManifest) {
    candidatesByGroup.remove(groupId);
    if (groupIds.remove(groupId) && !keepsManifest) {
      executor.submit(
          () -> {
            files.deleteSetAsideManifest(groupId);
            return groupId;
          },
          _ -> {});
    }
  }

  /**
   * Returns whether the recovery in {@code history} has given up entries of the group's set-aside
   * replica. One without a manifest has more than a group that was restarted empty.
   */
  private boolean isAheadOf(int groupId, TermHistory history) {
    Candidate candidate = candidatesByGroup.get(groupId);
    return candidate == null
        ? groupIds.contains(groupId) && history.termEnds().contains(SegmentReferences.FIRST_ENTRY)
        : history.hasGivenUp(candidate.position.lastEntry());
  }

  private boolean isSuperseded(int groupId) {
    Replica replica = host.findReplica(groupId);
    return replica != null && replica.getAppliedIndex() > 0;
  }

  private void addCandidate(Manifest manifest) throws IOException {
    RaftState state = replayLog(manifest).raftState();
    var lastEntry = new EntryId(state.snapshotTerm(), state.snapshotIndex());
    Configuration configuration = state.configuration();
    for (Entry entry : state.entries()) {
      lastEntry = new EntryId(entry.term(), entry.index());
      if (entry.payload() instanceof Payload.ConfigurationChange change) {
        configuration = change.configuration();
      }
    }
    // The recovered member takes its directory ID from this one.
    var member =
        new Member(
            manifest.member().replicaId(), localNodeId, clusterInfo.getNodeInfo().directoryId());
    candidatesByGroup.put(
        manifest.groupId(),
        new Candidate(
            manifest,
            new Recovery.ReplicaPosition(member, lastEntry, configuration, /* active= */ false)));
    LOGGER.info(
        "If its group has lost its majority, 'flotilla group recover' can continue from a set-aside"
            + " replica: groupId={} lastEntry={}",
        manifest.groupId(),
        lastEntry);
  }

  private Manifest replayLog(Manifest manifest) throws IOException {
    var replay = new ManifestReplay(List.of(manifest), tuning);
    ReplacedLog.replayRecords(
        runtime.getDataDisk(),
        tuning.wal(),
        manifest.member().directoryId(),
        manifest.walSequence(),
        replay);
    return replay.buildManifests().getFirst();
  }
}
