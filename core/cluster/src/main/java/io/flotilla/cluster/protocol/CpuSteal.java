package io.flotilla.cluster.protocol;

/**
 * The CPU time that the host of a virtual machine has withheld from it during the last 3 s.
 *
 * @param percent the share of the time of all processors
 * @param appendsSlow the appends that the node leads had a high latency for nearly all that time
 */
public record CpuSteal(int percent, boolean appendsSlow) {}
