package io.flotilla.common.time;

/**
 * Measures the durations after which data is deleted. It can run slow or stop, but it does not run
 * fast, and it depends on no wall clock. Used on the node thread.
 */
public interface AgeClock {
  /**
   * Returns the start value of a duration that begins now. The value is valid only in this process,
   * so stored state must contain accumulated durations instead.
   */
  long getStartMillis();

  /** Returns a non-negative lower bound of the time since {@code startMillis} was obtained. */
  long getElapsedMillis(long startMillis);
}
