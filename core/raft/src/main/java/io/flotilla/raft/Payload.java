package io.flotilla.raft;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;

/** The content of a log entry. */
public sealed interface Payload {
  /** The first entry of each leader's term. {@code leadershipId} is random; see {@link EntryId}. */
  @Tag(0x00251fa2)
  record NoOp(@Since(3) long leadershipId) implements Payload {
    public NoOp() {
      this(EntryId.NO_LEADERSHIP_ID);
    }
  }

  /** Input of the state machine. Nobody modifies {@code data}. */
  @Tag(0x9bde772b)
  record Command(byte[] data) implements Payload {}

  /** A configuration whose index is that of the entry. */
  @Tag(0xebf92c26)
  record ConfigurationChange(Configuration configuration) implements Payload {}
}
