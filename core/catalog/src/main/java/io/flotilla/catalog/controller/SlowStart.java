package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Releases the moves of one operation in waves, smallest partitions first.
 *
 * <p>A new group usually runs on JVMs that have never served a client. Given its whole share at
 * once, its leader falls seconds behind while it loads classes, compiles the append path and starts
 * all copies. Before an upgrade is finished, it also gets a connection from every client at once. A
 * new controller starts the waves again.
 */
final class SlowStart {
  private static final int WAVE_COUNT = 8;

  private final long waveIntervalNanos;
  private final Map<Integer, Long> startNanosByGroup = new TreeMap<>();

  SlowStart(long waveIntervalNanos) {
    this.waveIntervalNanos = waveIntervalNanos;
  }

  /** Returns the number of intervals until {@code share} of {@code moveCount} moves has begun. */
  static int countWaveIntervals(int moveCount, double share) {
    return Math.clamp(
            (long) Math.ceil(WAVE_COUNT * Math.sqrt(share)), 1, Math.min(WAVE_COUNT, moveCount))
        - 1;
  }

  /** Returns those of {@code moves}, all to the group {@code groupId}, that may have begun. */
  List<Plan.PartitionMove> selectMoves(int groupId, List<Plan.PartitionMove> moves, long nowNanos) {
    long wave =
        1
            + (nowNanos - startNanosByGroup.computeIfAbsent(groupId, _ -> nowNanos))
                / waveIntervalNanos;
    if (wave >= WAVE_COUNT) {
      return moves;
    }
    // Size stands for load. The share grows quadratically, so the first waves are the smallest.
    double share = (double) (wave * wave) / (WAVE_COUNT * WAVE_COUNT);
    double remainingWeight = share * moves.stream().mapToDouble(SlowStart::getWeight).sum();
    List<Plan.PartitionMove> selected = new ArrayList<>();
    for (Plan.PartitionMove move :
        moves.stream().sorted(Comparator.comparingLong(Plan.PartitionMove::sizeBytes)).toList()) {
      remainingWeight -= getWeight(move);
      if (remainingWeight < 0 && selected.size() >= wave) {
        break;
      }
      selected.add(move);
    }
    return selected;
  }

  private static double getWeight(Plan.PartitionMove move) {
    return move.sizeBytes() + 1.0;
  }
}
