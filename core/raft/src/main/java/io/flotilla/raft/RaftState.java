package io.flotilla.raft;

import io.flotilla.schema.Since;
import java.util.List;

/**
 * Everything that a replica needs to restart: the Raft part of a manifest.
 *
 * @param snapshotIndex the last entry that the state machine snapshot includes
 * @param configuration the configuration at {@code snapshotIndex}
 * @param entries the consecutive entries after {@code snapshotIndex}
 */
public record RaftState(
    HardState hardState,
    long snapshotIndex,
    long snapshotTerm,
    Configuration configuration,
    List<Entry> entries,
    @Since(3) long snapshotLeadershipId) {
  public RaftState {
    entries = entries instanceof OffHeapEntries ? entries : List.copyOf(entries);
  }

  public RaftState(
      HardState hardState,
      long snapshotIndex,
      long snapshotTerm,
      Configuration configuration,
      List<Entry> entries) {
    this(hardState, snapshotIndex, snapshotTerm, configuration, entries, EntryId.NO_LEADERSHIP_ID);
  }

  public EntryId getSnapshotEntry() {
    return new EntryId(snapshotTerm, snapshotIndex, snapshotLeadershipId);
  }

  /** Returns the state of a new learner, which can start only from a snapshot. */
  public static RaftState createEmpty() {
    return new RaftState(new HardState(0, HardState.NO_VOTE), 0, 0, Configuration.EMPTY, List.of());
  }

  /** Returns the state that all {@code voters} of a new group start from. */
  public static RaftState createInitial(List<Member> voters) {
    var configuration = new Configuration(1, voters, List.of(), List.of());
    return new RaftState(new HardState(1, HardState.NO_VOTE), 1, 1, configuration, List.of());
  }
}
