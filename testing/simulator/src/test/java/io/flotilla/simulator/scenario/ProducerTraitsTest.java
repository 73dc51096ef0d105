package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers that depend on the client library, for direct and for forwarded appends. */
final class ProducerTraitsTest extends ScenarioBase {
  private static final ProducerTraits JAVA = new ProducerTraits(true, true, false, false);
  private static final ProducerTraits STREAMS = new ProducerTraits(true, true, true, false);
  private static final ProducerTraits OLDEST = ProducerTraits.NONE.markOldestUnacknowledged();

  private ScenarioClient other;
  private boolean forwarding;

  @BeforeEach
  void createTopic() {
    other = cluster.createTopic("other", 1).getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalBatchBeginsEpochOnlyIfTheApplicationRepeatsRecords(boolean forwarded) {
    forwarding = forwarded;
    ProducedBatch stored = other.createBatch();
    other.appendBatch(stored);
    ProducedBatch repeated = stored.withEpoch(1, 0);

    assertThat(appendBatch(repeated, JAVA).error()).isEqualTo(LogError.POSSIBLE_DUPLICATE);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(appendBatch(repeated, STREAMS).baseOffset()).isEqualTo(stored.recordCount());
    }
  }

  @Test
  void overlappingBatchBeginsEpochIfTheClientKeepsItsBatches() {
    other.appendBatches(1);
    ProducedBatch overlapping = other.createBatch().withEpoch(1, 0);

    assertThat(appendBatch(overlapping, ProducerTraits.NONE).error())
        .isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(appendBatch(overlapping, JAVA).error()).isEqualTo(LogError.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfDeletedBatchGetsItsOffsetIfSequencesAreUnique(boolean forwarded) {
    forwarding = forwarded;
    other.appendBatches(1);
    ProducedBatch deleted = other.createBatch();
    other.appendBatch(deleted);
    other.appendFillerBatches(1000);
    cluster.setRetentionBytes("other", 10_000);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    long endOffset = other.getOffsets(other.findLeader()).endOffset();
    ProducedBatch longer =
        ProducedBatch.create(
            other.getPartitionId(),
            deleted.producerId(),
            deleted.baseSequence(),
            deleted.recordCount() + 1,
            0,
            cluster.getSimulation().getRandom());

    assertThat(appendBatch(deleted, ProducerTraits.NONE).error())
        .isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(appendBatch(longer, JAVA).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(appendBatch(deleted, JAVA).baseOffset()).isEqualTo(other.getOffset(deleted));
    assertThat(other.getOffsets(other.findLeader()).endOffset()).isEqualTo(endOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producerWithoutStateResumesAtItsOldestBatch(boolean forwarded) {
    forwarding = forwarded;
    ProducedBatch first = other.createBatch().withEpoch(3, 100);
    ProducedBatch second = other.createBatch().withEpoch(3, 100 + first.recordCount());

    assertThat(appendBatch(first, ProducerTraits.NONE).error()).isEqualTo(LogError.SEQUENCE_GAP);
    assertThat(appendBatch(first, OLDEST).baseOffset()).isZero();
    assertThat(appendBatch(second, ProducerTraits.NONE).baseOffset())
        .isEqualTo(first.recordCount());
    assertThat(appendBatch(first, OLDEST).baseOffset()).isZero();
  }

  @Test
  void producerWithStateSkipsNoSequence() {
    other.appendBatches(1);

    assertThat(appendBatch(other.createBatch().withEpoch(0, 100), OLDEST).error())
        .isEqualTo(LogError.SEQUENCE_GAP);
  }

  /** Every comparison with a stored batch finds an overlap, unless the append is forwarded. */
  private AppendResult appendBatch(ProducedBatch batch, ProducerTraits traits) {
    var result = new CompletableFuture<AppendResult>();
    var callback =
        new LogService.AppendCallback() {
          @Override
          public void completeAppend(
              LogError error, long baseOffset, long startOffset, Route route) {
            result.complete(new AppendResult(error, baseOffset, route));
          }

          @Override
          public void detectOverlap(byte[] bytes, byte[] storedBatch, Consumer<Boolean> handler) {
            handler.accept(true);
          }

          @Override
          public ProducerTraits getProducerTraits() {
            return traits;
          }
        };
    SimulatedNode leader = other.findLeader();
    SimulatedNode node =
        cluster.listNodes().stream()
            .filter(candidate -> candidate.equals(leader) != forwarding)
            .findFirst()
            .orElseThrow();
    ScenarioClient.sendRequest(
        node,
        log -> {
          PartitionService service = forwarding ? log.createForwardingService(_ -> false) : log;
          service.append(other.getPartitionId(), batch.bytes().clone(), callback);
        });
    return cluster.waitForResult(result);
  }
}
