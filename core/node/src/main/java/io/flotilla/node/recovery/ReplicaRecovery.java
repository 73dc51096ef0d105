package io.flotilla.node.recovery;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.HardState;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftState;
import io.flotilla.raft.RaftStatus;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in {@link Recovery}: it reports its replicas, and continues one in a new
 * generation.
 */
public final class ReplicaRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);

  /** Producer IDs follow the leader's clock. This skips those that lost entries have reserved. */
  private static final long PRODUCER_ID_MARGIN_MILLIS = TimeUnit.DAYS.toMillis(100);

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final ReplicaHost host;
  private final Cluster cluster;
  private final QuarantinedReplicas quarantinedReplicas;
  private final RecoverySegmentCopier copier;

  public ReplicaRecovery(
      Scheduler scheduler,
      Messenger messenger,
      ClusterInfo clusterInfo,
      SegmentStore store,
      SegmentTransfer transfer,
      ReplicaHost host,
      Cluster cluster,
      QuarantinedReplicas quarantinedReplicas) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.transfer = transfer;
    this.host = host;
    this.cluster = cluster;
    this.quarantinedReplicas = quarantinedReplicas;
    copier =
        new RecoverySegmentCopier(
            scheduler, messenger, clusterInfo, store, transfer, host.getCheckpointer());
  }

  /** {@code host} has started. */
  public void serveEndpoints() {
    messenger.serve(
        Recovery.INSPECT,
        (_, request, responder) -> responder.accept(inspectReplica(request.groupId())));
    messenger.serve(
        Recovery.RECOVER,
        (_, request, responder) -> handleRequest(request, /* salvage= */ null, responder));
    messenger.serve(
        Recovery.CLOSE, (_, request, responder) -> responder.accept(closeReplica(request)));
    messenger.serve(
        Recovery.FIND_SEGMENTS,
        (_, request, responder) ->
            SegmentSearch.findSegments(
                store, transfer, host, quarantinedReplicas, request.queries(), responder));
    ReplicaComparison.serveQueries(messenger, host, quarantinedReplicas);
    messenger.serve(
        Recovery.LIST_OFFSETS,
        (_, _, responder) ->
            new OffsetListing(store, host, quarantinedReplicas).listOffsets(responder));
    messenger.serve(
        Recovery.CONFIRM_TERM, (_, request, responder) -> confirmTerm(request, responder));
    messenger.serve(
        ControlEndpoints.PREVIEW_RECOVERY,
        (_, request, responder) ->
            quarantinedReplicas.loadManifest(
                CATALOG_GROUP_ID, setAside -> responder.accept(previewCatalog(request, setAside))));
    cluster.addTopologyListener(_ -> scheduler.execute(this::fenceCatalogReplica));
    scheduler.execute(this::fenceCatalogReplica);
  }

  private Recovery.Inspection inspectReplica(int groupId) {
    Replica replica = host.findReplica(groupId);
    Recovery.ReplicaPosition position = quarantinedReplicas.findPosition(groupId);
    if (replica != null && replica.getAppliedIndex() > 0) {
      RaftStatus status = replica.getStatus();
      position =
          new Recovery.ReplicaPosition(
              replica.getMember(),
              replica.findLastEntry(),
              status.configuration(),
              status.lifecycle() == Lifecycle.ACTIVE
                  && !replica.isClosed()
                  && !isDamagedOnlyVoter(replica));
    }
    return new Recovery.Inspection(
        cluster.getTopology().version(), position, messenger.getFormatVersion());
  }

  private GroupResponse previewCatalog(
      ControlEndpoints.PreviewRecovery request, @Nullable Manifest setAside) {
    Replica survivor =
        setAside == null ? host.findReplica(CATALOG_GROUP_ID) : host.createClosedReplica(setAside);
    if (survivor == null) {
      return new GroupResponse.Refused("The node has no replica of the catalog");
    }
    CatalogState state = CatalogState.decodeSnapshot(survivor.getGroup().captureSnapshot().get());
    for (Entry entry : listCatalogEntries(survivor)) {
      if (entry.payload() instanceof Payload.Command command) {
        state.applyCommand(entry.index(), CatalogCommand.CODEC.decode(command.data()));
      }
    }
    state.applyCommand(request.index(), CatalogCommand.CODEC.decode(request.command()));
    return new GroupResponse.Encoded(
        ControlEndpoints.TOPOLOGY_CODEC.encode(state.createTopology()));
  }

  private void confirmTerm(Recovery.ConfirmTerm request, Consumer<GroupResponse> responder) {
    Replica replica = host.findReplica(request.groupId());
    var refusal = new GroupResponse.Refused("The replica does not lead: term=" + request.term());
    if (replica == null || replica.getTerm() != request.term()) {
      responder.accept(refusal);
    } else {
      replica.confirmRead(
          confirmed -> responder.accept(confirmed ? new GroupResponse.Accepted() : refusal));
    }
  }

  private GroupResponse closeReplica(Recovery.CloseReplica request) {
    Replica replica = host.findReplica(request.groupId());
    if (replica != null
        && replica.getMember().replicaId() == request.replicaId()
        && !replica.isFrozen()) {
      LOGGER.warn(
          "Closing the replica of a former member or a rolled-back group: groupId={} member={}",
          request.groupId(),
          replica.getMember());
      host.cancelCatchUp(request.groupId());
      replica.close();
      if (!request.supersededPartitionIds().isEmpty()) {
        replica.setSupersededPartitionIds(request.supersededPartitionIds());
        host.getDivergedReplicas().exportSupersededPartitions(replica);
      }
    }
    return new GroupResponse.Accepted();
  }

  /** No learner can copy such a replica, and only a recovery can give up the damaged blocks. */
  private boolean isDamagedOnlyVoter(Replica replica) {
    return isOnlyVoter(replica)
        && replica.getGroup().listStoredSegments().stream()
            .anyMatch(segment -> transfer.isRepairing(segment.id()));
  }

  private static boolean isOnlyVoter(Replica replica) {
    return replica.getStatus().configuration().listVoters().equals(List.of(replica.getMember()));
  }

  /** {@code salvage} is null until {@link RecoverySegmentCopier} has finished. */
  private void handleRequest(
      Recovery.RecoverReplica request,
      RecoverySegmentCopier.@Nullable Result salvage,
      Consumer<GroupResponse> responder) {
    quarantinedReplicas.loadManifest(
        request.groupId(), setAside -> recoverReplica(request, setAside, salvage, responder));
  }

  private void recoverReplica(
      Recovery.RecoverReplica request,
      @Nullable Manifest setAside,
      RecoverySegmentCopier.@Nullable Result salvage,
      Consumer<GroupResponse> responder) {
    Member member = request.configuration().voters().getFirst();
    long index = request.configuration().index();
    Replica old = host.findReplica(request.groupId());
    if (old != null && old.getMember().equals(member) && !old.isFrozen()) {
      responder.accept(new GroupResponse.Accepted());
    } else if (member.directoryId() != clusterInfo.getNodeInfo().directoryId()
        || host.getCheckpointer().getRegistry().isDeleted(request.groupId(), member.replicaId())
        || isOutdated(request)
        || host.getDivergedReplicas().isExporting(request.groupId())
        || (old != null
            && ((old.isFrozen() && !old.isClosed()) || old.getRaft().getLastIndex() >= index))) {
      responder.accept(
          new GroupResponse.Refused("The replica is busy or has changed: member=" + member));
    } else if (salvage == null) {
      copySegmentsAndRecover(request, old, setAside, responder);
    } else {
      LOGGER.warn(
          "Recovering a group: groupId={} configuration={}",
          request.groupId(),
          request.configuration());
      Replica recovered = substituteReplica(request, old, setAside, salvage);
      host.publishSubstitution(
          old, recovered, () -> responder.accept(new GroupResponse.Accepted()));
    }
  }

  /**
   * A delayed request must not restart a catalog that has had a leader since. A data group cannot
   * skip lost offsets without a fence epoch, or at an earlier format version.
   */
  private boolean isOutdated(Recovery.RecoverReplica request) {
    if (request.groupId() != CATALOG_GROUP_ID) {
      return request.fenceEpoch() == 0
          || messenger.getFormatVersion() < Recovery.MIN_FORMAT_VERSION;
    }
    Recovery.ReplicaPosition position = inspectReplica(CATALOG_GROUP_ID).replica();
    return position == null || !position.lastEntry().equals(request.lastEntry());
  }

  /** The controller repeats a refused request. */
  private void copySegmentsAndRecover(
      Recovery.RecoverReplica request,
      @Nullable Replica old,
      @Nullable Manifest setAside,
      Consumer<GroupResponse> responder) {
    Replica survivor = setAside == null ? old : host.createClosedReplica(setAside);
    if (survivor == null) {
      recoverReplica(request, setAside, RecoverySegmentCopier.Result.EMPTY, responder);
      return;
    }
    if (old != null && isOnlyVoter(old)) {
      // It would acknowledge further appends to the segments that are being salvaged.
      old.close();
    }
    copier.copyMissingSegments(
        survivor,
        request.fenceEpoch(),
        /* setAside= */ setAside != null,
        salvage -> {
          if (salvage != null) {
            handleRequest(request, salvage, responder);
          } else {
            responder.accept(
                new GroupResponse.Refused(
                    "The survivor is copying segments: groupId=" + request.groupId()));
          }
        });
  }

  private Replica substituteReplica(
      Recovery.RecoverReplica request,
      @Nullable Replica old,
      @Nullable Manifest setAside,
      RecoverySegmentCopier.Result salvage) {
    if (old != null) {
      old.close();
    }
    Replica survivor = setAside == null ? old : host.createClosedReplica(setAside);
    long index = request.configuration().index();
    long term =
        Math.max(
            Recovery.getFirstTerm(index), survivor == null ? 0 : survivor.getRaft().getTerm() + 1);
    byte[] snapshot = new byte[0];
    List<Entry> entries = survivor == null ? List.of() : listSurvivingEntries(survivor, request);
    if (survivor != null) {
      // The verifier ends the repairs of the bytes that the recovery gives up.
      host.getVerifier()
          .addSegments(
              salvage.intactPrefixes().stream()
                  .map(SegmentInfo::id)
                  .filter(transfer::isRepairing)
                  .toList());
      survivor
          .getGroup()
          .replaySurvivingEntries(
              entries,
              Math.max(
                  SupersededEntries.findCommitIndex(survivor, request.committedEntries()),
                  salvage.findings().commitIndex()),
              request.fenceEpoch(),
              salvage.intactPrefixes(),
              salvage.findings().releasedCopies());
      snapshot = survivor.getGroup().captureSnapshot().get();
      // The commands can have started downloads.
      survivor.getGroup().close();
    } else if (request.groupId() != CATALOG_GROUP_ID) {
      var emptyState = new GroupState(request.groupId(), store, snapshot);
      emptyState.skipUnknownProducerIds(
          Recovery.getGeneration(index), scheduler.getWallClockMillis());
      snapshot = emptyState.captureSnapshot().get();
    }
    var state =
        new RaftState(
            new HardState(term, HardState.NO_VOTE),
            index,
            term,
            request.configuration(),
            List.of());
    Replica recovered =
        host.beginSubstitution(
            old,
            new Manifest(
                request.groupId(),
                request.configuration().voters().getFirst(),
                state,
                host.getLog().getWal().getNextSequence(),
                Map.of(),
                snapshot,
                /* commitIndex= */ 0,
                request.groupId() == CATALOG_GROUP_ID ? List.of() : listTermEnds(survivor, entries),
                /* supersededPartitionIds= */ List.of()));
    listFirstCommands(request)
        .forEach(command -> recovered.getGroup().applyCommand(index, term, command));
    return recovered;
  }

  /**
   * A data group also applies the entries that are not known to be committed, because they can be
   * acknowledged appends. The catalog does not: the lost members can have committed others that
   * issue the same IDs, and the topology has the effects of the committed ones. All commands that
   * found a cluster are equal.
   */
  private static List<Entry> listSurvivingEntries(
      Replica survivor, Recovery.RecoverReplica request) {
    if (survivor.getGroupId() != CATALOG_GROUP_ID) {
      return SupersededEntries.listRemainingEntries(survivor, request.committedEntries());
    }
    return listCatalogEntries(survivor);
  }

  private static List<Entry> listCatalogEntries(Replica survivor) {
    return survivor.getRaft().listUnappliedEntries().stream()
        .filter(
            entry ->
                entry.index() <= survivor.getRaft().getCommitIndex()
                    || (entry.payload() instanceof Payload.Command command
                        && CatalogCommand.CODEC.decode(command.data())
                            instanceof CatalogCommand.Found))
        .toList();
  }

  /** Lets a lost member that returns find out whether it has entries that the survivor lacked. */
  private static List<EntryId> listTermEnds(@Nullable Replica survivor, List<Entry> entries) {
    if (survivor == null) {
      return List.of(SegmentReferences.FIRST_ENTRY);
    }
    List<EntryId> termEnds = survivor.getCommits().listTermEnds();
    EntryId lastEntry = survivor.getAppliedEntry();
    for (Entry entry : entries) {
      if (entry.term() != lastEntry.term()) {
        termEnds = TermHistory.appendTermEnd(termEnds, lastEntry);
      }
      lastEntry = new EntryId(entry.term(), entry.index());
    }
    return TermHistory.appendTermEnd(termEnds, lastEntry);
  }

  private List<byte[]> listFirstCommands(Recovery.RecoverReplica request) {
    if (request.groupId() == CATALOG_GROUP_ID) {
      return List.of(request.catalogCommand());
    }
    long marginMillis =
        Recovery.getGeneration(request.configuration().index()) * PRODUCER_ID_MARGIN_MILLIS;
    return List.of(
        new GroupCommand.Suspend().encode(),
        new GroupCommand.AllocateProducerIds(scheduler.getWallClockMillis() + marginMillis)
            .encode());
  }

  /**
   * Lost members of the catalog that return could elect a leader among themselves, and would report
   * only to it. The topology reaches them without a controller. A node that is the catalog's only
   * voter keeps its replica: its recovery was interrupted, and can be repeated.
   */
  private void fenceCatalogReplica() {
    Replica replica = host.findReplica(CATALOG_GROUP_ID);
    if (replica != null
        && replica.getAppliedIndex() > 0
        && Recovery.getGeneration(replica.getAppliedIndex())
            < Recovery.getGeneration(cluster.getTopology().version())
        && !clusterInfo
            .listSourceNodes(CATALOG_GROUP_ID)
            .equals(List.of(messenger.getLocalNodeId()))) {
      host.deleteReplica(CATALOG_GROUP_ID, replica.getMember().replicaId(), () -> {});
    }
  }
}
