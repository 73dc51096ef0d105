package io.flotilla.kafka.api;

import org.apache.kafka.common.protocol.Errors;

/** The refusal of transactions, whose markers would take offsets. */
public final class Transactions {
  /** The only code on which both the Java client and librdkafka fail without retrying. */
  public static final Errors ERROR = Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;

  public static final String MESSAGE =
      "Flotilla does not support transactions; remove transactional.id from the producer";

  private Transactions() {}
}
