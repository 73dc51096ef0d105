package io.flotilla.common.security;

import java.util.List;

/** The outcome of a change of the {@link AccessPolicy}; {@code message} explains a failure. */
public record PolicyResult(Outcome outcome, String message) {
  /** Whether the change is in effect. */
  public enum Outcome {
    APPLIED,
    /** The change is committed, but some nodes can still enforce the previous policy. */
    UNCONFIRMED,
    REFUSED,
    /** The catalog did not answer in time, and can have applied the change. */
    UNAVAILABLE
  }

  public static String formatUnconfirmed(List<Integer> nodeIds) {
    return "The change is committed, but nodes %s have not confirmed it, and can accept the former access until they reach the cluster. Stop those that run without reaching it"
        .formatted(nodeIds);
  }
}
