package io.flotilla.client;

/** The final outcome of an append, after all retries. */
public sealed interface AppendResult {
  /** The record is durable at {@code offset}. */
  record Acknowledged(long offset) implements AppendResult {}

  /** The record is not stored and never will be. It is safe to append it again. */
  record Refused(String reason) implements AppendResult {}

  /** The record is stored at most once. Appending it again may store it twice. */
  record OutcomeUnknown(String reason) implements AppendResult {}
}
