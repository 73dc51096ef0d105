package io.flotilla.kafka.api;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Chooses for each outcome the error code that makes the stock clients act safely. */
public final class ErrorMapping {
  private ErrorMapping() {}

  /** Only an unknown outcome gets a code that clients treat as possibly stored. */
  public static Errors mapAppendError(LogError error, @Nullable Route route) {
    return switch (error) {
      case NONE -> Errors.NONE;
      // librdkafka treats the two leader epoch codes as permanent in Produce.
      case NOT_LEADER, FENCED_LEADER_EPOCH, UNKNOWN_LEADER_EPOCH ->
          route == null ? Errors.LEADER_NOT_AVAILABLE : Errors.NOT_LEADER_OR_FOLLOWER;
      // See SequenceGapTracker for why a gap is retriable at first.
      case UNAVAILABLE, SEQUENCE_GAP -> Errors.NOT_ENOUGH_REPLICAS;
      case OUTCOME_UNKNOWN -> Errors.REQUEST_TIMED_OUT;
      // Never DUPLICATE_SEQUENCE_NUMBER, which clients report as a success.
      case SEQUENCE_CONFLICT -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case INVALID_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case UNKNOWN_PRODUCER -> Errors.UNKNOWN_PRODUCER_ID;
      // This code fails one batch, and is fatal for no producer.
      case POSSIBLE_DUPLICATE, OFFSET_OUT_OF_RANGE -> Errors.UNKNOWN_SERVER_ERROR;
    };
  }

  /**
   * Never returns LEADER_NOT_AVAILABLE or REQUEST_TIMED_OUT, on which the Java consumer throws.
   *
   * @param offsetNotAvailableKnown whether the request's version implies that the client knows the
   *     code OFFSET_NOT_AVAILABLE
   */
  public static Errors mapReadError(LogError error, boolean offsetNotAvailableKnown) {
    return switch (error) {
      case NONE -> Errors.NONE;
      case NOT_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
      case UNAVAILABLE, OUTCOME_UNKNOWN ->
          offsetNotAvailableKnown ? Errors.OFFSET_NOT_AVAILABLE : Errors.NOT_LEADER_OR_FOLLOWER;
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case FENCED_LEADER_EPOCH -> Errors.FENCED_LEADER_EPOCH;
      case UNKNOWN_LEADER_EPOCH -> Errors.UNKNOWN_LEADER_EPOCH;
      case SEQUENCE_GAP,
          SEQUENCE_CONFLICT,
          INVALID_PRODUCER_EPOCH,
          UNKNOWN_PRODUCER,
          POSSIBLE_DUPLICATE ->
          Errors.UNKNOWN_SERVER_ERROR;
    };
  }
}
