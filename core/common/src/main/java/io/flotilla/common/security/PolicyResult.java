package io.flotilla.common.quota;

/** The outcome of a change of quotas; {@code message} explains a failure. */
public record QuotaResult(Outcome outcome, String message) {
  /** Whether the change is in effect. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    /** The catalog did not answer in time, and can have applied the change. */
    UNAVAILABLE
  }
}
