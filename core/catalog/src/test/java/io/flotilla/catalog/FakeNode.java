package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.controller.CatalogTuning;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.ClusterOptions;
import io.flotilla.cluster.ClusterTuning;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import io.flotilla.schema.Release;
import io.flotilla.simulated.SimulatedIoExecutor;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node with the real cluster and catalog modules, whose replicas belong to {@link FakeGroup}s.
 */
final class FakeNode implements Cluster.Listener {
  final int nodeId;
  final SortedMap<Integer, Member> replicas = new TreeMap<>();
  long maxHeapBytes = 1 << 30;
  long freeDiskBytes = 1L << 40;
  Cluster membership;
  CatalogHost catalogHost;
  SimulatedIoExecutor plannerExecutor;

  private final FakeCluster cluster;
  private final SimulatedMachine machine;
  private final Map<Integer, Long> tombstones = new HashMap<>();
  private FakeCatalogReplica catalogReplica;
  boolean migratingClients;
  private long reportCount;

  FakeNode(FakeCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.machine = cluster.simulation.createMachine("host" + nodeId + ":9440");
  }

  void start(boolean dataLost) throws IOException {
    SimulatedProcess process = machine.startProcess();
    String host = "host" + nodeId;
    Messenger messenger = Messenger.create(nodeId, machine.getAddress(), process);
    List<String> seeds =
        cluster.listRunningNodes().stream()
            .limit(3)
            .map(node -> node.machine.getAddress())
            .toList();
    membership =
        Cluster.recover(
            new ClusterOptions(
                nodeId,
                machine.getAddress(),
                host,
                9092,
                host + ":9640",
                host,
                "",
                seeds,
                ClusterTuning.createDefault()),
            process,
            messenger);
    if (dataLost) {
      membership.renewDirectoryId();
      replicas.clear();
      tombstones.clear();
    }
    plannerExecutor = process.createIoExecutor("planner");
    catalogHost =
        CatalogHost.create(
            membership,
            messenger,
            process.getScheduler(),
            () -> plannerExecutor,
            CatalogTuning.createDefault(maxHeapBytes));
    catalogReplica = null;
    messenger.serve(
        ControlEndpoints.GROUP,
        (_, request, responder) -> responder.accept(handleGroupRequest(request)));
    messenger.serve(
        ControlEndpoints.CREATE_REPLICA,
        (_, request, responder) -> responder.accept(createReplica(request)));
    messenger.serve(
        ControlEndpoints.DELETE_REPLICA,
        (_, request, responder) -> responder.accept(deleteReplica(request)));
    messenger.serve(
        Recovery.INSPECT,
        (_, _, responder) ->
            responder.accept(new Recovery.Inspection(membership.getTopology().version(), null, 0)));
    process
        .getScheduler()
        .scheduleRepeatedly(Duration.ofMillis(20).toNanos(), this::updateCatalogReplica);
    process.getScheduler().scheduleRepeatedly(Duration.ofMillis(200).toNanos(), this::sendReport);
    membership.start(this);
  }

  void kill() {
    machine.crashProcess();
  }

  boolean isRunning() {
    return machine.findProcess() != null;
  }

  boolean runsReplica(int groupId, Member member) {
    return isRunning() && member.equals(replicas.get(groupId));
  }

  @Override
  public void handleJoined(BootstrapRecord bootstrapRecord, Member catalogMember) {
    if (catalogMember != null) {
      createReplica(
          new ControlEndpoints.CreateReplica(
              CATALOG_GROUP_ID, catalogMember, bootstrapRecord.catalogVoters()));
    }
  }

  @Override
  public void handleFatalError(String message) {
    throw new AssertionError(message);
  }

  void updateCatalogReplica() {
    Member member = replicas.get(CATALOG_GROUP_ID);
    if (member != null && membership.isJoined()) {
      if (catalogReplica == null) {
        catalogReplica =
            new FakeCatalogReplica(
                cluster, member, catalogHost, machine.findProcess().getScheduler());
      }
      catalogReplica.followLog();
    }
  }

  private GroupResponse handleGroupRequest(GroupRequest request) {
    FakeGroup group = cluster.groups.get(request.groupId());
    if (!replicas.containsKey(request.groupId()) || !group.canCommit()) {
      return new GroupResponse.NotLeader(GroupResponse.NO_LEADER);
    }
    return runsReplica(group.groupId, group.leader) && group.leader.nodeId() == nodeId
        ? group.handleRequest(request)
        : new GroupResponse.NotLeader(group.leader.nodeId());
  }

  private GroupResponse createReplica(ControlEndpoints.CreateReplica request) {
    int groupId = request.groupId();
    if (request.member().directoryId() != membership.getLocalNode().directoryId()
        || request.member().replicaId() <= tombstones.getOrDefault(groupId, 0L)
        || replicas.putIfAbsent(groupId, request.member()) != null) {
      return new GroupResponse.Refused("Not created");
    }
    cluster.groups.computeIfAbsent(
        groupId, _ -> new FakeGroup(cluster, groupId, request.initialVoters()));
    return new GroupResponse.Accepted();
  }

  private GroupResponse deleteReplica(ControlEndpoints.DeleteReplica request) {
    Member member = replicas.get(request.groupId());
    tombstones.merge(request.groupId(), request.replicaId(), Math::max);
    if (member != null && member.replicaId() <= request.replicaId()) {
      FakeGroup group = cluster.groups.get(request.groupId());
      boolean needed =
          group.configuration.containsMember(member)
              && !group.regressedMembers.contains(member)
              && (group.groupId == CATALOG_GROUP_ID || !group.isDrained());
      assertThat(needed).as("groupId=%d needs the deleted %s", group.groupId, member).isFalse();
      replicas.remove(group.groupId);
      if (group.groupId == CATALOG_GROUP_ID && catalogReplica != null) {
        catalogReplica.close();
        catalogReplica = null;
      }
    }
    return new GroupResponse.Accepted();
  }

  private void sendReport() {
    List<NodeReport.Replica> reported = new ArrayList<>();
    replicas.forEach(
        (groupId, member) -> {
          FakeGroup group = cluster.groups.get(groupId);
          reported.add(
              new NodeReport.Replica(
                  groupId,
                  member.replicaId(),
                  group.term,
                  0,
                  member.equals(group.leader) ? group.describeLeadership() : null));
        });
    if (membership.isJoined()) {
      var report =
          new NodeReport(
              membership.getLocalNode(),
              membership.getProcessId(),
              ++reportCount,
              false,
              freeDiskBytes,
              1L << 40,
              /* reservedDiskBytes= */ 0,
              /* syncLatencyNanos= */ 0,
              Release.CURRENT,
              /* nearlyFullOffsetsPartitions= */ Map.of(),
              reported,
              /* divergedReplicas= */ List.of(),
              /* producerLimitReached= */ false,
              TopologySummary.create(membership.getTopology()),
              maxHeapBytes,
              /* stateDiskHung= */ false,
              /* stallCause= */ null,
              migratingClients,
              /* cleanerStalls= */ Map.of(),
              /* cpuSteal= */ null);
      membership
          .getGroupClient()
          .call(
              CATALOG_GROUP_ID,
              ControlEndpoints.REPORT,
              report,
              Duration.ofSeconds(1).toNanos(),
              _ -> {});
    }
  }
}
