package io.flotilla.simulator.checker;

/**
 * The simulated cluster broke a promise. The message is the kind of failure, a colon and values.
 */
public final class PromiseViolation extends AssertionError {
  public PromiseViolation(String kind, String details) {
    super(kind + ": " + details);
  }
}
