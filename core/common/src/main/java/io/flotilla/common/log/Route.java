package io.flotilla.common.log;

/**
 * Where a partition is served. Of two routes of one partition, the higher leader epoch wins.
 *
 * @param partitionId cluster-wide, dense from 0 and never reused
 * @param leaderEpoch committed; rises with every election and move
 */
public record Route(int partitionId, int leaderEpoch, int groupId, int leaderNodeId) {}
