package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.Planner;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.log.Retention;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.schema.FormatVersion;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Applies commands to a founded catalog whose groups all have had a leader. */
public final class StateBuilder {
  public final CatalogState state = CatalogState.createEmpty();

  public StateBuilder(List<NodeInfo> nodes, int groupCount) {
    List<Member> voters =
        IntStream.rangeClosed(1, 3).mapToObj(id -> new Member(id, id, id)).toList();
    apply(
        Planner.planBootstrap(
            new BootstrapRecord(1, nodes, voters, groupCount, 3, FormatVersion.LATEST, "init")));
    for (CatalogGroup group : state.getNodeGroupTable().listGroups()) {
      apply(
          new CatalogCommand.RecordConfiguration(
              group.groupId(), new Configuration(0, group.initialVoters(), List.of(), List.of())));
    }
  }

  /** Consecutive nodes share a host, and consecutive hosts are in different zones. */
  public static List<NodeInfo> createNodes(int nodeCount, int nodesPerHost, int zoneCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(
            id -> {
              int host = (id - 1) / nodesPerHost;
              return new NodeInfo(
                  id,
                  id,
                  "peer" + id,
                  "kafka" + id,
                  9092,
                  "admin" + id,
                  "host" + host,
                  "zone" + host % zoneCount);
            })
        .toList();
  }

  public void apply(CatalogCommand command) {
    state.applyCommand(
        state.getAppliedIndex() + 1,
        CatalogCommand.CODEC.decode(CatalogCommand.CODEC.encode(command)));
  }

  public void createTopic(String name, int partitionCount) {
    apply(
        new CatalogCommand.CreateTopics(
            List.of(
                new CatalogCommand.TopicDefinition(
                    name, new UUID(1, name.hashCode()), partitionCount, Retention.FOREVER)),
            true));
    for (int groupId : state.listOpenGroupIds()) {
      apply(new CatalogCommand.ConfirmPartitions(groupId, state.findTopic(name).partitionIds()));
    }
  }

  /** Records the voters that the groups have after {@code plan}, and finishes its operation. */
  public void completeVoterChanges(Plan plan) {
    long operationId = startOperation(plan);
    for (Plan.VoterChange change : plan.voterChanges()) {
      change
          .addedNodeIds()
          .forEach(nodeId -> apply(new CatalogCommand.BeginAddition(change.groupId(), nodeId)));
      List<Member> voters =
          state.getNodeGroupTable().getGroup(change.groupId()).listFutureVoters().stream()
              .filter(voter -> !change.removedNodeIds().contains(voter.nodeId()))
              .toList();
      apply(
          new CatalogCommand.RecordConfiguration(
              change.groupId(),
              new Configuration(state.getAppliedIndex(), voters, List.of(), List.of())));
    }
    apply(new CatalogCommand.RecordHandoff(operationId, 0));
    apply(
        new CatalogCommand.FinishOperation(
            operationId,
            new CatalogOperation.Outcome(OperationState.SUCCEEDED, 0, Progress.NONE, null)));
  }

  /** Starts an operation with {@code plan}, and returns its ID. */
  long startOperation(Plan plan) {
    String requestId = "request-" + state.getAppliedIndex();
    apply(new CatalogCommand.SubmitOperation(requestId, new OperationSpec.Rebalance(), 0));
    long operationId = state.getOperations().findByRequestId(requestId).operationId();
    apply(new CatalogCommand.StartOperation(operationId, plan));
    return operationId;
  }
}
