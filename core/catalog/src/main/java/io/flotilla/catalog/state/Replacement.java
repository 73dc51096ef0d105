package io.flotilla.catalog.state;

import io.flotilla.raft.Member;

/**
 * The intent to replace a voter. It ends when a recorded configuration shows the promotion.
 *
 * @param operationId the operation that pauses and cancels it, or {@link #REPAIR}
 */
public record Replacement(Member outgoing, Member incoming, long operationId) {
  public static final long REPAIR = 0;

  /** Returns whether no voter leaves. {@code outgoing} is {@code incoming} then. */
  public boolean isAddition() {
    return outgoing.equals(incoming);
  }
}
