package io.flotilla.client;

import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** A failure after which the same operation may succeed. */
final class TransientException extends ClientException {
  TransientException(String message) {
    super(message);
  }

  /** Returns the exception for a Kafka error code, transient if the protocol calls it retriable. */
  static ClientException createForError(Errors error, String subject) {
    String message = subject + ": " + error.name();
    return isRetriable(error) ? new TransientException(message) : new ClientException(message);
  }

  static boolean isRetriable(Errors error) {
    return error.exception() instanceof RetriableException;
  }
}
