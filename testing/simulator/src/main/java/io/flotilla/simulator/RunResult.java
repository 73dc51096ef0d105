package io.flotilla.simulator;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed. Two runs of a seed give equal event counts and counters.
 *
 * @param failure a broken promise or an exception of a node, or null
 */
public record RunResult(
    long seed, long eventCount, Map<String, Long> counters, @Nullable Throwable failure) {}
