package io.flotilla.kafka.produce;

import io.flotilla.common.log.RecordBatches;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Replaces the retriable errors of a kafkajs producer whose calls can span several nodes. Its retry
 * skips each node that has answered, so the call could succeed without the failed records. A
 * permanent error fails the call instead. Confined to the event loop, except for {@link
 * #forwardingEnabled}.
 */
final class KafkajsErrors {

  /** Without forwarding, the client needs its redirects in every move and election. */
  volatile boolean forwardingEnabled;

  /** The retry of a call with one record is safe, and makes the client leave a failed node. */
  private boolean multipleRecordsSeen;

  /** Takes the appends of a request before their validation. */
  void recordRequest(List<PartitionAppend> appends) {
    if (!multipleRecordsSeen && hasEpochWithoutProducerId(appends, 0)) {
      multipleRecordsSeen =
          appends.size() > 1 || RecordBatches.getRecordCount(appends.getFirst().batch, 0) > 1;
    }
  }

  static boolean isFromOtherClient(List<PartitionAppend> appends) {
    return hasEpochWithoutProducerId(appends, -1);
  }

  /** Without a producer ID, kafkajs sends the producer epoch 0, and other clients send -1. */
  private static boolean hasEpochWithoutProducerId(
      List<PartitionAppend> appends, int producerEpoch) {
    if (appends.isEmpty()) {
      return false;
    }
    byte[] batch = appends.getFirst().batch;
    return batch.length >= RecordBatches.HEADER_BYTES
        && RecordBatches.getProducerId(batch, 0) == RecordBatches.NO_PRODUCER_ID
        && RecordBatches.getProducerEpoch(batch, 0) == producerEpoch;
  }

  /** Takes the appends of a response. A retry can lose nothing if all of them are stored. */
  void replaceErrors(List<PartitionAppend> appends) {
    if (!multipleRecordsSeen
        || !forwardingEnabled
        || appends.stream().allMatch(append -> append.stored)) {
      return;
    }
    for (PartitionAppend append : appends) {
      // No node would take an append for an unknown partition, so the client must refresh.
      if (append.error.exception() instanceof RetriableException
          && append.error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
        append.error = Errors.UNKNOWN_SERVER_ERROR;
      }
    }
  }
}
