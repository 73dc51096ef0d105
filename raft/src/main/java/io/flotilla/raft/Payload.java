package io.flotilla.raft;

/** The content of a log entry. */
public sealed interface Payload {
  /** The first entry of each leader's term. */
  record NoOp() implements Payload {}

  /** Input of the state machine. Nobody modifies {@code data}. */
  record Command(byte[] data) implements Payload {}

  /** A configuration whose index is that of the entry. */
  record ConfigurationChange(Configuration configuration) implements Payload {}
}
