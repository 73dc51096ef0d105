package io.flotilla.simulator.scenario;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

/** Support for the scenarios that show a known issue of the README. */
final class ExpectedFailure {
  private ExpectedFailure() {}

  /** Reports an unexpected pass as a skipped test, so that it does not fail the build. */
  static void abortIfPromiseHeld(boolean promiseHeld) {
    assumeFalse(promiseHeld, "Unexpected pass: the README lists this scenario as a known issue");
  }
}
