package io.flotilla.common.security;

/** The outcome of a change of the {@link AccessPolicy}; {@code message} explains a failure. */
public record PolicyResult(Outcome outcome, String message) {
  /** Whether the change is in effect. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    /** The catalog did not answer in time, and can have applied the change. */
    UNAVAILABLE
  }
}
