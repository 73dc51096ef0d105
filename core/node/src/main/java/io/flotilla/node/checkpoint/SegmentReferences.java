package io.flotilla.node.checkpoint;

import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.StateCapture;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Payload;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored segments that one replica needs, now or after a restart. */
public final class SegmentReferences {
  /** Every applied entry is at least this one. */
  public static final EntryId FIRST_ENTRY = new EntryId(0, 1);

  /** Segments to which a rule applies until the replica has applied {@code endEntry}. */
  private record SegmentSet(Set<SegmentId> ids, EntryId endEntry) {
    static final SegmentSet EMPTY = new SegmentSet(Set.of(), EntryId.NONE);
  }

  private final Replica replica;

  /** The durable manifest and its pending successors, oldest first. */
  private final ArrayDeque<ManifestCapture> captures = new ArrayDeque<>();

  /**
   * The stored segments of the partitions that the recovered log concerns. Its replay can drop a
   * segment that a later entry needs again, and that this replica has already reported as durable.
   */
  private final SegmentSet recovered;

  /** What a catch-up copies before any state of this replica names it. */
  private SegmentSet copied;

  /** Closed segments that the group has dropped in entries that this replica does not have yet. */
  private SegmentSet obsolete = SegmentSet.EMPTY;

  /** {@code replica} has just been restored from {@code manifest}. */
  SegmentReferences(Replica replica, Manifest manifest, SegmentStore store) {
    this.replica = replica;
    captures.add(
        new ManifestCapture(
            manifest.walSequence(),
            new ManifestCapture.Segments(
                new LinkedHashSet<>(listSegmentIds(replica)), manifest.openSegmentBytes())));
    recovered = findRecoveredSegments(manifest.raftState().entries(), store);
    copied = SegmentSet.EMPTY;
  }

  /** Returns the segments that the applied state of {@code replica} names. */
  static List<SegmentId> listSegmentIds(Replica replica) {
    return streamSegments(replica).map(SegmentExtent::id).toList();
  }

  /**
   * A replica that has just restarted can have copied history whose handoff it has yet to apply.
   */
  public static List<SegmentInfo> listNamedSegments(Replica replica) {
    return replica.getGroup().listSurvivorSegments(replica.getRaft().listUnappliedEntries());
  }

  public static Set<SegmentId> collectNamedIds(Stream<Replica> replicas) {
    return replicas
        .flatMap(replica -> listNamedSegments(replica).stream())
        .map(SegmentInfo::id)
        .collect(Collectors.toSet());
  }

  public static Stream<SegmentExtent> streamSegments(Replica replica) {
    return replica.getGroup().streamSegments();
  }

  /**
   * Omits the appends, which name no new partition and whose copies might not fit into the heap.
   */
  public static List<byte[]> listControlCommands(List<Entry> entries) {
    List<byte[]> commands = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.payload() instanceof Payload.Command command
          && !GroupCommand.hasRecords(command.data())) {
        commands.add(command.data());
      }
    }
    return commands;
  }

  /** Records {@code state} as that of a manifest that is about to be written. */
  ManifestCapture addCapture(long walSequence, StateCapture state) {
    captures.add(new ManifestCapture(captures.getLast().number + 1, walSequence, state));
    return captures.getLast();
  }

  void confirmCapture(ManifestCapture durable) {
    captures.removeIf(older -> older.number < durable.number);
  }

  /** Returns the first WAL record that a recovery of the replica needs. */
  long getFirstWalSequence() {
    return captures.getFirst().walSequence;
  }

  boolean hasAppliedRecoveredLog() {
    return hasEnded(recovered);
  }

  /** Keeps what a learner may have copied before a restart, until a catch-up names its segments. */
  void keepEarlierCopies(Collection<SegmentId> unreferencedIds) {
    copied = new SegmentSet(new LinkedHashSet<>(unreferencedIds), FIRST_ENTRY);
  }

  /** Keeps the segments of the group's state at {@code entry}, which a catch-up is to copy. */
  public void keepCopies(Set<SegmentId> ids, EntryId entry) {
    copied = new SegmentSet(ids, entry);
    obsolete = SegmentSet.EMPTY;
  }

  /**
   * Gives up the closed segments that are not among {@code groupSegmentIds}, the group's at {@code
   * entry}. That entry is committed and not before the end of this replica's log, so it follows all
   * that the replica has reported as durable. No catch-up may be running.
   */
  void dropObsoleteSegments(Set<SegmentId> groupSegmentIds, EntryId entry) {
    Set<SegmentId> obsoleteIds = new HashSet<>();
    streamSegments(replica)
        .filter(
            segment -> segment instanceof SegmentInfo && !groupSegmentIds.contains(segment.id()))
        .forEach(segment -> obsoleteIds.add(segment.id()));
    obsoleteIds.removeAll(collectCapturedOpenIds());
    obsolete = new SegmentSet(obsoleteIds, entry);
    Set<SegmentId> copiedIds = new LinkedHashSet<>(copied.ids);
    copiedIds.retainAll(groupSegmentIds);
    copied = new SegmentSet(copiedIds, copied.endEntry);
  }

  /**
   * Gives up the closed segments that only a manifest names, and returns whether there were any.
   * The replica has applied its whole log, so a replay drops them again.
   */
  boolean dropCapturedSegments() {
    Set<SegmentId> keptIds = new HashSet<>(listSegmentIds(replica));
    keptIds.addAll(collectCapturedOpenIds());
    boolean dropped = false;
    for (ManifestCapture capture : captures) {
      dropped |= capture.retainSegments(keptIds);
    }
    return dropped;
  }

  /** Recovery continues an open segment, so these stay until a later manifest is durable. */
  public Set<SegmentId> collectCapturedOpenIds() {
    Set<SegmentId> ids = new HashSet<>();
    captures.forEach(capture -> ids.addAll(capture.getSegments().openSegmentBytes().keySet()));
    return ids;
  }

  public Set<SegmentId> collectReferencedIds() {
    Set<SegmentId> ids = new LinkedHashSet<>(listSegmentIds(replica));
    captures.forEach(capture -> ids.addAll(capture.getSegments().ids()));
    ids.addAll(getCurrentIds(recovered));
    ids.addAll(getCurrentIds(copied));
    ids.removeAll(getCurrentIds(obsolete));
    return ids;
  }

  /** Returns whether {@link #collectReferencedIds} has {@code id}. */
  boolean refersToSegment(SegmentId id) {
    return !getCurrentIds(obsolete).contains(id)
        && (isCaptured(id)
            || getCurrentIds(recovered).contains(id)
            || getCurrentIds(copied).contains(id)
            || replica.getGroup().refersToSegment(id));
  }

  private boolean isCaptured(SegmentId id) {
    for (ManifestCapture capture : captures) {
      if (capture.getSegments().ids().contains(id)) {
        return true;
      }
    }
    return false;
  }

  private Set<SegmentId> getCurrentIds(SegmentSet segments) {
    return hasEnded(segments) ? Set.of() : segments.ids;
  }

  private boolean hasEnded(SegmentSet segments) {
    return replica.getAppliedEntry().compareTo(segments.endEntry) >= 0;
  }

  private SegmentSet findRecoveredSegments(List<Entry> entries, SegmentStore store) {
    if (entries.isEmpty()) {
      return SegmentSet.EMPTY;
    }
    IntSet partitionIds = replica.getGroup().findOwnedPartitions(listControlCommands(entries));
    Set<SegmentId> ids = new LinkedHashSet<>(store.listSegments());
    ids.removeIf(id -> !partitionIds.contains(id.partitionId()));
    return new SegmentSet(ids, new EntryId(entries.getLast().term(), entries.getLast().index()));
  }
}
