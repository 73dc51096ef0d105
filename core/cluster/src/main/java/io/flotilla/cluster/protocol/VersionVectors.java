package io.flotilla.cluster.protocol;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Operations on version vectors. A vector has the last change of topics or users of each of the
 * latest leaderships that made one, ordered by version.
 */
public final class VersionVectors {
  private static final int MAX_LEADERSHIP_COUNT = 32;

  private VersionVectors() {}

  /** A change that {@code vector} can have evicted counts as included. */
  public static boolean includesChange(List<ChangeId> vector, ChangeId change) {
    for (ChangeId last : vector) {
      if (last.leadershipId() == change.leadershipId() && last.version() >= change.version()) {
        return true;
      }
    }
    return vector.size() == MAX_LEADERSHIP_COUNT && change.version() <= vector.getFirst().version();
  }

  public static boolean includesChanges(List<ChangeId> vector, List<ChangeId> changes) {
    return vector.equals(changes)
        || changes.stream().allMatch(change -> includesChange(vector, change));
  }

  /** Returns a vector that includes {@code vector} and {@code changes}. */
  public static List<ChangeId> addChanges(List<ChangeId> vector, List<ChangeId> changes) {
    SequencedMap<Long, ChangeId> lastChanges = new LinkedHashMap<>();
    Stream.concat(vector.stream(), changes.stream())
        .sorted(Comparator.comparingLong(ChangeId::version))
        .forEachOrdered(change -> lastChanges.putLast(change.leadershipId(), change));
    while (lastChanges.size() > MAX_LEADERSHIP_COUNT) {
      lastChanges.pollFirstEntry();
    }
    return List.copyOf(lastChanges.values());
  }
}
