package io.flotilla.kafka.produce;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.api.Backend;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the errors for a sequence gap that no retry closes, such as that in a recreated topic.
 * OUT_OF_ORDER_SEQUENCE_NUMBER stops a librdkafka producer for all its topics. UNKNOWN_PRODUCER_ID
 * makes it send the batch again in a new epoch, but stops it too if that batch has failed before,
 * even with a redirect from another node.
 */
final class LibrdkafkaGapErrors {
  /** Beyond these limits, every batch counts as one that has failed before. */
  private static final int MAX_TOPIC_COUNT = 64;

  private static final int MAX_PARTITION_COUNT = 1024;

  /**
   * librdkafka's own code for a delivery timeout. No other code fails just one batch and reports
   * its records as possibly persisted.
   */
  private static final short MESSAGE_TIMED_OUT = -192;

  private record Acknowledgment(Route route, long producerId, short producerEpoch) {}

  /** By topic name and partition index, the latest response if it was an acknowledgment. */
  private final Map<String, Int2ObjectMap<Acknowledgment>> acknowledgments = new HashMap<>();

  private int partitionCount;

  /** Takes the appends of a connection in the order of their responses. */
  void checkAppend(PartitionAppend append, Backend backend) {
    Int2ObjectMap<Acknowledgment> byIndex = acknowledgments.get(append.topicName);
    Acknowledgment previous = byIndex == null ? null : byIndex.remove(append.partitionIndex);
    if (previous != null) {
      partitionCount--;
    }
    if (!append.hasError()) {
      recordAcknowledgment(append, backend);
    } else if (append.outcome == LogError.POSSIBLE_DUPLICATE
        || (append.outcome == LogError.UNKNOWN_PRODUCER
            && !isFirstAttempt(append, previous, backend))) {
      append.clientSpecificErrorCode = MESSAGE_TIMED_OUT;
    } else if (append.outcome == LogError.SEQUENCE_GAP) {
      if (isFirstAttempt(append, previous, backend)) {
        append.error = Errors.UNKNOWN_PRODUCER_ID;
      } else if (append.error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
        // The client fails this batch, and continues in a new epoch.
        append.error = Errors.UNKNOWN_SERVER_ERROR;
      }
    }
  }

  private void recordAcknowledgment(PartitionAppend append, Backend backend) {
    Route route = backend.getView().findRoute(append.partitionId);
    if (route != null
        && route.leaderNodeId() == backend.localNodeId()
        && partitionCount < MAX_PARTITION_COUNT
        && (acknowledgments.size() < MAX_TOPIC_COUNT
            || acknowledgments.containsKey(append.topicName))) {
      acknowledgments
          .computeIfAbsent(append.topicName, _ -> new Int2ObjectOpenHashMap<>())
          .put(
              append.partitionIndex,
              new Acknowledgment(route, append.producerId, append.producerEpoch));
      partitionCount++;
    }
  }

  /**
   * The client can have used another node if the acknowledging partition has had a new leader
   * since, or if a successor topic has made it raise its epoch. A deleted partition keeps its
   * route.
   */
  private static boolean isFirstAttempt(
      PartitionAppend append, @Nullable Acknowledgment previous, Backend backend) {
    return previous != null
        && append.producerId == previous.producerId
        && append.producerEpoch == previous.producerEpoch
        && previous.route.equals(backend.getView().findRoute(previous.route.partitionId()));
  }
}
