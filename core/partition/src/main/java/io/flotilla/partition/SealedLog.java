package io.flotilla.partition;

/** The bounds with which a group has sealed the partition that it owned in {@code epoch}. */
public record SealedLog(int epoch, long startOffset, long endOffset, int leaderEpoch) {}
