package io.flotilla.common;

/** A programming error. Nothing catches it: the node stops instead of serving a wrong answer. */
public final class InvariantViolationError extends Error {
  public InvariantViolationError(String message) {
    super(message);
  }
}
