package io.flotilla.common.log;

import java.util.List;

/**
 * The lasting defects of a group, for reports to clients. No request is routed by them.
 *
 * @param outOfSyncNodeIds the voters that are behind their leader, or do not answer it
 * @param offlineNodeIds those of them that do not answer
 */
public record GroupHealth(
    boolean leaderless, List<Integer> outOfSyncNodeIds, List<Integer> offlineNodeIds) {
  public static final GroupHealth HEALTHY = new GroupHealth(false, List.of(), List.of());

  /** A voter that lags more is out of sync. */
  public static final long MAX_LAG_MILLIS = 1000;
}
