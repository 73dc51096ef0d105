package io.flotilla.cluster.protocol;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The protocol that restarts a group which has lost its majority permanently. Each recovery begins
 * a new generation of the group, whose log indexes and terms exceed all that the lost members can
 * reach. See journal/decisions/group-recovery.md.
 */
public final class Recovery {
  /** Served by every node. */
  public static final Endpoint<InspectReplica, Inspection> INSPECT =
      Endpoint.create("inspect-replica", Lane.CONTROL, InspectReplica.class, Inspection.class)
          .withoutVersion();

  /** Served by every node. Answers Accepted once the new replica is durable, or Refused. */
  public static final Endpoint<RecoverReplica, GroupResponse> RECOVER =
      Endpoint.create("recover-replica", Lane.BULK, RecoverReplica.class, GroupResponse.class);

  /** Served by every node. */
  public static final Endpoint<SegmentQueries, StoredPrefixes> FIND_SEGMENTS =
      Endpoint.create("find-segments", Lane.BULK, SegmentQueries.class, StoredPrefixes.class);

  /** Served by every node. Answers Accepted. */
  public static final Endpoint<CloseReplica, GroupResponse> CLOSE =
      Endpoint.create("close-replica", Lane.CONTROL, CloseReplica.class, GroupResponse.class);

  /** Served by every node. */
  public static final Endpoint<Endpoint.Empty, NodeOffsets> LIST_OFFSETS =
      Endpoint.create("list-stored-offsets", Lane.BULK, Endpoint.Empty.class, NodeOffsets.class);

  /** Served by every node. It changes nothing. */
  public static final Endpoint<PreviewSalvage, ReleasedCopies> PREVIEW_SALVAGE =
      Endpoint.create("preview-salvage", Lane.BULK, PreviewSalvage.class, ReleasedCopies.class);

  /**
   * Served by every node. Answers Accepted if a quorum still follows the node's replica in that
   * term.
   */
  public static final Endpoint<ConfirmTerm, GroupResponse> CONFIRM_TERM =
      Endpoint.create("confirm-term", Lane.CONTROL, ConfirmTerm.class, GroupResponse.class);

  /** The lowest format version at which a recovery can begin or continue. */
  public static final int MIN_FORMAT_VERSION = 4;

  private static final int INDEX_BITS = 40;
  private static final int TERM_BITS = 20;

  private Recovery() {}

  /** Returns how often a group with an entry at {@code logIndex} has been recovered. */
  public static long getGeneration(long logIndex) {
    return Math.max(0, logIndex) >> INDEX_BITS;
  }

  /** Returns the first index of the generation after that of {@code logIndex}. */
  public static long getNextGenerationIndex(long logIndex) {
    return (getGeneration(logIndex) + 1) << INDEX_BITS;
  }

  /** Returns the lowest term of the generation of {@code logIndex}. */
  public static long getFirstTerm(long logIndex) {
    return getGeneration(logIndex) << TERM_BITS;
  }

  public record InspectReplica(int groupId) {}

  public record ConfirmTerm(int groupId, long term) {}

  /**
   * Stops a removed or rolled-back replica until its node restarts. A recovery can still continue
   * from it.
   *
   * @param supersededPartitionIds those of its partitions that another group owns. If there are
   *     any, the node exports their records, and the replica stays closed after a restart.
   */
  public record CloseReplica(int groupId, long replicaId, List<Integer> supersededPartitionIds) {}

  /**
   * {@code replica} is null if the node has no state of the group. {@code formatVersion} is the one
   * that the node uses, or 0 for the first.
   */
  public record Inspection(
      long topologyVersion, @Nullable ReplicaPosition replica, @Since(2) int formatVersion) {}

  /**
   * {@code active} means that the replica takes part in elections, and is not an only voter with a
   * damaged segment.
   */
  public record ReplicaPosition(
      Member member, EntryId lastEntry, Configuration configuration, boolean active) {}

  /**
   * Makes the node's replica, with all entries of its log applied, the only voter of {@code
   * configuration}. Without a replica, the group starts empty.
   *
   * @param catalogCommand for the catalog: the command to apply before the first election
   * @param partitionIds empty; only release 0.1 uses it
   * @param fenceEpoch for a data group: the epoch of the recovery
   * @param lastEntry for the catalog: where the surviving log ended at the survey
   * @param committedEntries for a data group: those that its last known leader has reported
   */
  public record RecoverReplica(
      int groupId,
      Configuration configuration,
      byte[] catalogCommand,
      int[] partitionIds,
      @Since(2) int fenceEpoch,
      @Since(2) @Nullable EntryId lastEntry,
      @Since(3) List<EntryId> committedEntries) {}

  /**
   * What a data group owns and holds.
   *
   * @param appliedIndex tells a leader of an earlier generation from the present one
   * @param delivering whether it has seals that their destinations may not have
   * @param closedEpoch no move up to this epoch can activate in it
   * @param suspended whether it is recovered and serves nothing yet
   */
  public record Inventory(
      long appliedIndex,
      boolean delivering,
      int closedEpoch,
      boolean suspended,
      List<Ownership> ownerships,
      List<Copy> heldCopies,
      @Since(2) List<Seal> seals,
      @Since(2) int firstLeaderEpoch) {}

  /** The bounds with which a group has last sealed a partition, which it owned in {@code epoch}. */
  public record Seal(
      int partitionId, int epoch, long startOffset, long endOffset, int leaderEpoch) {}

  /** Asks for the batches of {@code segment}, up to {@code maxEndOffset}, in a group's replica. */
  public record SegmentQuery(int groupId, SegmentInfo segment, long maxEndOffset) {
    /**
     * Returns a query whose response has a leader epoch even if all batches of {@code segment}
     * match. Its segment has no end offset, so that a node must scan the batches.
     */
    public static SegmentQuery createScan(int groupId, SegmentInfo segment, long maxEndOffset) {
      var unbounded =
          new SegmentInfo(
              segment.id(),
              /* endOffset= */ Long.MAX_VALUE,
              segment.sizeBytes(),
              segment.maxTimestamp(),
              segment.footerBytes(),
              segment.footerCrc());
      return new SegmentQuery(groupId, unbounded, maxEndOffset);
    }
  }

  public record SegmentQueries(List<SegmentQuery> queries) {
    private static final long MIN_SCAN_BYTES_PER_SECOND = 16 << 20;
    private static final long MAX_SCAN_SECONDS = 120;

    /**
     * Returns the addition to a call's timeout for reading the segments that a node has in part.
     */
    public long getScanTimeoutNanos() {
      long sizeBytes = queries.stream().mapToLong(query -> query.segment().sizeBytes()).sum();
      return TimeUnit.SECONDS.toNanos(
          Math.min(sizeBytes / MIN_SCAN_BYTES_PER_SECOND, MAX_SCAN_SECONDS));
    }
  }

  /**
   * The durable part of each segment that has one, by the index of its query.
   *
   * @param lastLeaderEpochs the leader epoch of the last batch of each prefix that is not the whole
   *     segment
   */
  public record StoredPrefixes(
      Map<Integer, SegmentInfo> prefixes, @Since(2) Map<Integer, Integer> lastLeaderEpochs) {}

  /** Asks what a recovery of {@code groupId} on this node would copy from {@code nodeIds}. */
  public record PreviewSalvage(int groupId, List<Integer> nodeIds) {}

  /** History that the survivor has released after a move, and that an outdated replica has. */
  public record ReleasedCopies(List<Copy> copies) {}

  /** The replicas of data groups on a node, including those that are set aside. */
  public record NodeOffsets(List<ReplicaOffsets> replicas) {}

  /**
   * The offsets that a replica knows of, and those that it has, by partition ID.
   *
   * @param storedRanges what it has of its own and held segments, and at most has in its log
   * @param copiedRanges the complete segments that its node has, also of remote history
   */
  public record ReplicaOffsets(
      int groupId,
      EntryId lastEntry,
      List<LogBounds> bounds,
      Map<Integer, List<OffsetRange>> storedRanges,
      Map<Integer, List<OffsetRange>> copiedRanges) {}

  /** The offsets of a partition during its ownership in {@code epoch}, or at the seal of that. */
  public record LogBounds(int partitionId, int epoch, boolean sealed, OffsetRange offsets) {}

  /**
   * An owned partition.
   *
   * @param lostBelowOffset null unless it is read-only
   * @param lastSegment in a suspended group, the last one with committed records, without its index
   */
  public record Ownership(
      int partitionId,
      int epoch,
      long endOffset,
      List<Copy> remoteHistory,
      @Nullable Long lostBelowOffset,
      @Since(3) int leaderEpoch,
      @Since(5) @Nullable SegmentInfo lastSegment) {}

  /** The segments that a group has sealed at the end of its ownership in {@code epoch}. */
  public record Copy(int partitionId, int holderGroupId, int epoch, List<SegmentInfo> segments) {}

  /** One step of the reconciliation of ownership, for one data group. */
  public sealed interface Step {
    /** Only refuses further seals, which every step does. */
    @Tag(0x040a0011)
    record Fence() implements Step {}

    /** Refuses further activations too. */
    @Tag(0xfaf147ca)
    record CloseMoves() implements Step {}

    /** Lets the routes of owned partitions replace those of a second owner. By partition ID. */
    @Tag(2)
    @Since(3)
    record RaiseLeaderEpochs(Map<Integer, Integer> minLeaderEpochs) implements Step {}

    /**
     * Turns outdated ownerships into held copies. The open segments of {@code continuedIds} are
     * kept. The segments of {@code unmatchedIds} are set aside instead of being deleted.
     */
    @Tag(0x06177f3c)
    record Relinquish(
        List<Integer> partitionIds,
        List<Integer> continuedIds,
        @Since(5) List<Integer> unmatchedIds)
        implements Step {}

    /** Takes partitions that no group owns, each with its history. */
    @Tag(0xa4a36a6e)
    record Restore(Map<Integer, List<Copy>> histories, @Since(2) Map<Integer, Seal> latestSeals)
        implements Step {}

    /**
     * Replaces the remote history of each ownership by what has survived of it. An outdated plan
     * can name deleted segments, so the leader treats it as a {@link Fence}.
     *
     * @param inventoryIndex the applied index of the inventory from which it was planned
     * @param surveyedVoters the voters that were asked for their segments. Any one of them can have
     *     the only copy.
     */
    @Tag(1)
    @Since(2)
    record ReplaceHistories(
        Map<GroupRequest.Move, List<Copy>> histories,
        long inventoryIndex,
        List<Member> surveyedVoters)
        implements Step {}

    /**
     * Drops {@code orphans}, makes the keys of {@code lostBelowOffsets} read-only and ends a
     * suspension. Only release 0.1 sends such offsets.
     */
    @Tag(0x7d6e78b3)
    record Finish(List<GroupRequest.Move> orphans, Map<Integer, Long> lostBelowOffsets)
        implements Step {}
  }
}
