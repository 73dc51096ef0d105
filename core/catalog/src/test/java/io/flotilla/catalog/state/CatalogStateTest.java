package io.flotilla.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicChange;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
  private final StateBuilder builder = new StateBuilder(StateBuilder.createNodes(7, 1, 1), 2);
  private final CatalogState state = builder.state;
  private final NodeGroupTable nodeGroupTable = state.getNodeGroupTable();
  private final PartitionTable partitions = state.getPartitions();

  @Test
  void outcomeOfAnEarlierEpochDoesNotEndALaterMove() {
    builder.createTopic("t", 1);
    long operationId =
        builder.startOperation(
            Plan.EMPTY.withPartitionMoves(List.of(new Plan.PartitionMove(0, 2, 0))));
    var begin = new CatalogCommand.BeginMoves(operationId, new int[] {0});
    List<GroupRequest.Move> firstAttempt = List.of(new GroupRequest.Move(0, 2));
    builder.apply(begin);
    builder.apply(begin);
    builder.apply(new CatalogCommand.EndMoves(List.of(), firstAttempt));
    builder.apply(begin);
    builder.apply(new CatalogCommand.EndMoves(firstAttempt, List.of()));
    assertThat(partitions.getOwner(0)).isEqualTo(1);
    assertThat(partitions.listOpenMoves()).containsExactly(new OpenMove(0, 3, 1, 2, operationId));
    assertThat(partitions.listCancelledMoves())
        .containsExactly(new OpenMove(0, 2, 1, 2, operationId));

    CatalogState restored = CatalogState.decodeSnapshot(state.captureSnapshot().get());
    assertThat(restored.getPartitions().listOpenMoves()).isEqualTo(partitions.listOpenMoves());
    assertThat(restored.captureSnapshot().get()).isEqualTo(state.captureSnapshot().get());
  }

  @Test
  void onlyAddedPartitionOfRestoredTopicBeginsAtHighestResumeOffset() {
    long resumeOffset = ResumeOffsets.getRestoreOffset(100, /* backupAgeMillis= */ 0);
    var topicId = new UUID(1, 1);
    var definition =
        new CatalogCommand.TopicDefinition(
            "t", topicId, 2, Retention.FOREVER, /* importId= */ new UUID(2, 2), Map.of());
    builder.apply(new CatalogCommand.CreateTopics(List.of(definition), /* atomic= */ true));
    var lastEnd = new TopicChange.EndImports(List.of(1), resumeOffset - 100);
    for (TopicChange.Action action :
        List.of(
            new TopicChange.Publish(resumeOffset),
            new TopicChange.EndImports(List.of(0), resumeOffset),
            lastEnd,
            new TopicChange.Extend(3),
            lastEnd)) {
      builder.apply(
          new CatalogCommand.ChangeTopics(List.of(new TopicChange("t", topicId, action))));
    }

    assertThat(CatalogState.decodeSnapshot(state.captureSnapshot().get()).computeFirstOffsets())
        .isEqualTo(Map.of(2, resumeOffset));
  }

  @Test
  void capturedSnapshotIgnoresLaterCommands() {
    Supplier<byte[]> captured = state.captureSnapshot();
    byte[] expected = captured.get();
    builder.createTopic("t", 4);
    builder.startOperation(Plan.EMPTY);
    assertThat(captured.get()).isEqualTo(expected);
  }

  @Test
  void droppedGroupGivesUpUnplannedPartitionsAndGetsNoNewOnes() {
    builder.createTopic("t", 2);
    long operationId =
        builder.startOperation(new Plan(List.of(), List.of(2), List.of(), List.of(), List.of()));
    builder.createTopic("u", 2);
    builder.apply(new CatalogCommand.DeleteGroup(2));
    assertThat(state.getOperations().findOperation(operationId).plan().partitionMoves())
        .containsExactly(new Plan.PartitionMove(1, 1, 0));
    assertThat(partitions.countOwnedBy(2)).isEqualTo(1);
    assertThat(nodeGroupTable.findGroup(2)).isNotNull();
  }

  @Test
  void nodeIsNotRetiredWhileItHasAMember() {
    long operationId =
        builder.startOperation(new Plan(List.of(), List.of(), List.of(4), List.of(), List.of()));
    builder.apply(new CatalogCommand.RecordHandoff(operationId, 0));
    builder.apply(
        new CatalogCommand.FinishOperation(
            operationId,
            new CatalogOperation.Outcome(OperationState.SUCCEEDED, 0, Progress.NONE, null)));
    assertThat(state.getOperations().isRunning(operationId)).isTrue();
    assertThat(nodeGroupTable.getNode(4).retired()).isFalse();
  }

  @Test
  void finishedMoveKeepsOnlyItsDescription() {
    var move = new OperationSpec.Move(IntStream.range(0, 1000).mapToObj(i -> "t:" + i).toList(), 2);
    builder.apply(new CatalogCommand.SubmitOperation("large", move, 0));
    long operationId = state.getOperations().findByRequestId("large").operationId();

    builder.apply(
        new CatalogCommand.FinishOperation(
            operationId,
            new CatalogOperation.Outcome(OperationState.CANCELLED, 0, Progress.NONE, null)));

    OperationSpec stored = state.getOperations().findOperation(operationId).spec();
    assertThat(stored.estimateNameBytes()).isLessThan(100);
    assertThat(NameFormatter.formatSpec(stored)).isEqualTo(NameFormatter.formatSpec(move));
  }

  @Test
  void replicaIsRemovedOnlyOnRecordedEvidence() {
    List<Member> voters = nodeGroupTable.getGroup(2).initialVoters();
    Member outgoing = voters.getFirst();
    builder.apply(
        new CatalogCommand.BeginReplacement(2, outgoing.replicaId(), 5, Replacement.REPAIR));
    assertThat(nodeGroupTable.getGroup(2).replacements())
        .as("replacement onto an occupied host")
        .isEmpty();

    builder.apply(
        new CatalogCommand.BeginReplacement(2, outgoing.replicaId(), 7, Replacement.REPAIR));
    Member incoming = nodeGroupTable.getGroup(2).replacements().getFirst().incoming();
    assertThat(nodeGroupTable.isRemoved(2, incoming.replicaId())).isFalse();
    assertThat(nodeGroupTable.isRemoved(2, incoming.replicaId() + 1))
        .as("unissued replica ID")
        .isFalse();
    assertThat(nodeGroupTable.isRemoved(3, 1)).as("unissued group ID").isFalse();

    List<Member> newVoters = List.of(incoming, voters.get(1), voters.get(2));
    var demoted =
        new CatalogCommand.RecordConfiguration(
            2, new Configuration(5, newVoters, List.of(), List.of(outgoing)));
    builder.apply(demoted);
    assertThat(nodeGroupTable.isRemoved(2, outgoing.replicaId())).isFalse();
    builder.apply(
        new CatalogCommand.RecordConfiguration(
            2, new Configuration(6, newVoters, List.of(), List.of())));
    builder.apply(demoted);
    assertThat(nodeGroupTable.isRemoved(2, outgoing.replicaId())).isTrue();
  }
}
