package io.flotilla.cluster.protocol;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Operations on version vectors. A vector has the last change of topics or users of each of the
 * latest leaderships that made one, and the latest changes with a digest, ordered by version.
 */
public final class VersionVectors {
  private static final int MAX_LEADERSHIP_COUNT = 32;
  private static final int MAX_DIGEST_COUNT = 16;

  private VersionVectors() {}

  /** A change that {@code vector} can have evicted counts as included. */
  public static boolean includesChange(List<ChangeId> vector, ChangeId change) {
    if (vector.contains(change)) {
      return true;
    }
    if (change.hasDigest()
        && listRecentChanges(vector).stream().anyMatch(id -> id.version() <= change.version())) {
      return false;
    }
    List<ChangeId> lastChanges = listLastChanges(vector);
    for (ChangeId last : lastChanges) {
      if (last.leadershipId() == change.leadershipId() && last.version() >= change.version()) {
        return true;
      }
    }
    return lastChanges.size() == MAX_LEADERSHIP_COUNT
        && change.version() <= lastChanges.getFirst().version();
  }

  public static boolean includesChanges(List<ChangeId> vector, List<ChangeId> changes) {
    return vector.equals(changes)
        || changes.stream().allMatch(change -> includesChange(vector, change));
  }

  /** Returns a vector that includes {@code vector} and {@code changes}. */
  public static List<ChangeId> addChanges(List<ChangeId> vector, List<ChangeId> changes) {
    List<ChangeId> all =
        Stream.concat(vector.stream(), changes.stream())
            .sorted(Comparator.comparingLong(ChangeId::version))
            .distinct()
            .toList();
    Set<ChangeId> retained = new HashSet<>(listLastChanges(all));
    retained.addAll(listRecentChanges(all));
    return all.stream().filter(retained::contains).toList();
  }

  /** Returns the last change of each of the latest leaderships. */
  private static List<ChangeId> listLastChanges(List<ChangeId> vector) {
    SequencedMap<Long, ChangeId> lastChanges = new LinkedHashMap<>();
    vector.forEach(change -> lastChanges.putLast(change.leadershipId(), change));
    while (lastChanges.size() > MAX_LEADERSHIP_COUNT) {
      lastChanges.pollFirstEntry();
    }
    return List.copyOf(lastChanges.values());
  }

  /** The vector omits no change with a digest after the first of these. */
  private static List<ChangeId> listRecentChanges(List<ChangeId> vector) {
    List<ChangeId> changes = vector.stream().filter(ChangeId::hasDigest).toList();
    return changes.subList(Math.max(0, changes.size() - MAX_DIGEST_COUNT), changes.size());
  }
}
