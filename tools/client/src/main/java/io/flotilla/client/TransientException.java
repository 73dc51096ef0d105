package io.flotilla.client;

import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** A failure after which the same operation may succeed. */
final class TransientException extends ClientException {
  TransientException(String message) {
    super(message);
  }

  /** Returns the exception for a Kafka error code, transient if the protocol calls it retriable. */
  static ClientException createForError(Errors error, String subject) {
    String message = subject + ": " + formatError(error);
    return isRetriable(error) ? new TransientException(message) : new ClientException(message);
  }

  /** Returns the name of the error, and the remedy if it is a denial of access. */
  static String formatError(Errors error) {
    return error.exception() instanceof AuthorizationException
        ? error.name()
            + ". The client has no valid credentials, or its user lacks the ACL; see 'flotilla acl grant'"
        : error.name();
  }

  static boolean isRetriable(Errors error) {
    return error.exception() instanceof RetriableException;
  }
}
