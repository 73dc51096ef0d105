package io.flotilla.node.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.GroupResponse.MoveState;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.ProducerBase;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Takes requested moves through Prepare and Seal, during one leadership of the source group. It
 * keeps nothing durable: the controller repeats its request, and {@link ActivationSender} takes
 * over from the committed seal.
 */
public final class HandoffDriver {
  private static final long RESPONSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  private record WaitingRequest(List<PartitionEpoch> moves, Consumer<GroupResponse> responder) {}

  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final GroupCommandClient commandClient;
  private final Replica replica;
  private final GroupState state;
  private final ActivationSender activationSender;

  /** By destination group. A key is present exactly while one of its batches is in progress. */
  private final Map<Integer, SequencedSet<PartitionEpoch>> queuedMoves = new TreeMap<>();

  private final Map<Integer, Long> generationsByDestination = new TreeMap<>();
  private final List<WaitingRequest> requests = new ArrayList<>();
  private boolean stopped;

  public HandoffDriver(
      Scheduler scheduler,
      NodeTuning tuning,
      GroupCommandClient commandClient,
      Replica replica,
      GroupState state,
      ActivationSender activationSender) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.commandClient = commandClient;
    this.replica = replica;
    this.state = state;
    this.activationSender = activationSender;
  }

  public void startMoves(
      int destinationGroupId,
      long destinationGeneration,
      List<PartitionEpoch> moves,
      Consumer<GroupResponse> responder) {
    generationsByDestination.merge(destinationGroupId, destinationGeneration, Math::max);
    WaitingRequest request = new WaitingRequest(moves, responder);
    requests.add(request);
    scheduler.schedule(RESPONSE_TIMEOUT_NANOS, () -> answerRequest(request));
    boolean idle = !queuedMoves.containsKey(destinationGroupId);
    queuedMoves.computeIfAbsent(destinationGroupId, _ -> new LinkedHashSet<>()).addAll(moves);
    if (idle) {
      prepareNextBatch(destinationGroupId);
    }
    answerFinishedRequests();
  }

  public GroupResponse describeMoves(List<PartitionEpoch> moves) {
    return new GroupResponse.Moves(moves.stream().map(this::getMoveState).toList());
  }

  public void answerFinishedRequests() {
    for (WaitingRequest request : List.copyOf(requests)) {
      if (request.moves.stream()
          .map(this::getMoveState)
          .allMatch(
              moveState -> moveState == MoveState.ACTIVATED || moveState == MoveState.CANCELLED)) {
        answerRequest(request);
      }
    }
  }

  public void stop() {
    stopped = true;
    requests.forEach(request -> request.responder.accept(replica.createRedirect()));
    requests.clear();
  }

  private void answerRequest(WaitingRequest request) {
    if (requests.remove(request)) {
      request.responder.accept(describeMoves(request.moves));
    }
  }

  private MoveState getMoveState(PartitionEpoch move) {
    if (state.getMoveTable().isOpen(move)) {
      return MoveState.PENDING;
    }
    if (!state.getMoveTable().isSealed(move)) {
      return MoveState.CANCELLED;
    }
    return activationSender.isDelivered(move) ? MoveState.ACTIVATED : MoveState.SEALED;
  }

  private void prepareNextBatch(int destinationGroupId) {
    List<ProducerBase> bases = takeBatch(requireNonNull(queuedMoves.get(destinationGroupId)));
    if (bases.isEmpty() || stopped) {
      queuedMoves.remove(destinationGroupId);
      return;
    }
    commandClient.commitCommand(
        destinationGroupId,
        requireNonNull(generationsByDestination.get(destinationGroupId)),
        new GroupCommand.Prepare(bases),
        result -> {
          if (result == null || result.preparedMoves().isEmpty() || stopped) {
            queuedMoves.remove(destinationGroupId);
            return;
          }
          // The response follows a commit, so the destination has just shown a quorum.
          replica.propose(
              new GroupCommand.Seal(
                      destinationGroupId, result.preparedMoves(), /* recordsBounds= */ true)
                  .encode(),
              _ -> prepareNextBatch(destinationGroupId));
        });
  }

  private List<ProducerBase> takeBatch(SequencedSet<PartitionEpoch> queue) {
    List<ProducerBase> bases = new ArrayList<>();
    long batchBytes = 0;
    while (!queue.isEmpty()
        && bases.size() < tuning.maxMoveBatchPartitions()
        && batchBytes < tuning.maxEntryBytes()) {
      PartitionEpoch move = queue.removeFirst();
      OwnedPartition partition = state.findPartition(move.partitionId());
      if (partition != null && state.getMoveTable().isOpen(move)) {
        bases.add(partition.createProducerBase(move));
        batchBytes += partition.getProducerStateBytes();
      }
    }
    return bases;
  }
}
