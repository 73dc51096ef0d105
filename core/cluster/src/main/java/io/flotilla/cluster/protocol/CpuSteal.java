package io.flotilla.cluster.protocol;

/**
 * The CPU time that the host of a virtual machine has withheld from it during the last 3 s.
 *
 * @param percent the share of the time of all processors
 * @param appendLatencyNanos the mean latency that the appends of its groups have reached in five of
 *     the six half seconds
 */
public record CpuSteal(int percent, long appendLatencyNanos) {}
