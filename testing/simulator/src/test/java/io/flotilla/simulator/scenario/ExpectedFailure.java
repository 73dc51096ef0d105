package io.flotilla.simulator.scenario;

import static org.junit.jupiter.api.Assertions.assertFalse;

/** Support for the scenarios that show a known issue. */
final class ExpectedFailure {
  private ExpectedFailure() {}

  /** Fails at an unexpected pass. A scenario is deterministic, so only a code change causes one. */
  static void abortIfPromiseHeld(boolean promiseHeld) {
    assertFalse(
        promiseHeld,
        "Unexpected pass: assert the promise, and remove the issue from docs/known-issues.md");
  }
}
