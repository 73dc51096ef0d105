package io.flotilla.cluster.protocol;

import io.flotilla.raft.Configuration;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Member;
import io.flotilla.raft.StallCause;
import io.flotilla.schema.Release;
import io.flotilla.schema.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node. It goes to the catalog's leader twice a second, and at once when a replica's
 * leadership or configuration changes. Its size does not depend on the partition count. It also
 * registers a new node. Reports can arrive late, twice or out of order.
 *
 * @param processId random for each start of the node
 * @param sequence rises with each report of one process
 * @param stopping the node is transferring its leaderships in order to exit
 * @param reservedDiskBytes with less free space than this, the node is full and copies nothing
 * @param syncLatencyNanos the time-weighted mean latency of the WAL writes of the last report
 *     interval, or 0 without writes
 * @param nearlyFullOffsetsPartitions by partition ID, the percentage of their memory limit that the
 *     consumer groups use
 * @param producerLimitReached the groups of the node refuse new producers for lack of its memory
 * @param stateDiskHung a sync in the state directory has not returned for 10 s
 * @param stallCause why a replica of the node should not lead, or null
 * @param migratingClients clients still send appends that the node forwards, or would have to
 * @param cleanerStalls by partition ID, for up to 100 of the partitions that the node leads
 * @param cpuSteal null if the machine does not show it
 */
public record NodeReport(
    NodeInfo node,
    long processId,
    long sequence,
    boolean stopping,
    long freeDiskBytes,
    long totalDiskBytes,
    long reservedDiskBytes,
    long syncLatencyNanos,
    @Since(2) @Nullable Release release,
    @Since(2) Map<Integer, Integer> nearlyFullOffsetsPartitions,
    List<Replica> replicas,
    @Since(2) List<DivergedReplica> divergedReplicas,
    @Since(2) boolean producerLimitReached,
    @Since(2) @Nullable TopologySummary topology,
    @Since(3) long maxHeapBytes,
    @Since(3) boolean stateDiskHung,
    @Since(3) @Nullable StallCause stallCause,
    @Since(4) boolean migratingClients,
    @Since(5) Map<Integer, CleanerStall> cleanerStalls,
    @Since(5) @Nullable CpuSteal cpuSteal) {

  /**
   * A former replica whose committed entries its group has contradicted.
   *
   * @param directory where its data is kept, relative to the data directory
   * @param exported false while its segments are being moved there
   */
  public record DivergedReplica(int groupId, String directory, boolean exported) {
    /** Ends the directory of a second owner, which has only the partitions that it must give up. */
    public static final String SUPERSEDED_SUFFIX = "-superseded";

    /** The group ID of the directory with single segments that a recovery has left out. */
    public static final int NO_GROUP = -1;

    public boolean isSuperseded() {
      return directory.endsWith(SUPERSEDED_SUFFIX);
    }
  }

  /**
   * A local replica.
   *
   * @param remainingCopyBytes the bytes of its group's segments that it has yet to copy
   * @param leadership present if it is the leader and has committed an entry of its term
   */
  public record Replica(
      int groupId,
      long replicaId,
      long term,
      long remainingCopyBytes,
      @Nullable Leadership leadership) {}

  /**
   * A group as its leader sees it.
   *
   * @param configuration the latest in the log; it can still be replaced unless it is committed
   * @param members all members of {@code configuration}, the leader included
   * @param storedBytes the size of one replica's segments
   * @param remoteBytes history of owned partitions that is not adopted yet
   * @param committedEntries the last committed entry of each of the latest terms, in order
   * @param maxEndOffset the highest end offset of its partitions
   */
  public record Leadership(
      Configuration configuration,
      boolean configurationCommitted,
      List<MemberStatus> members,
      int partitionCount,
      long storedBytes,
      long remoteBytes,
      double appendsPerSecond,
      @Since(3) List<EntryId> committedEntries,
      @Since(4) long maxEndOffset) {}

  /**
   * A member as the leader sees it.
   *
   * @param lagMillis how long ago it last had everything that was committed, or {@link
   *     #UNKNOWN_LAG}
   * @param regressed it has lost entries that it had acknowledged and must be replaced
   */
  public record MemberStatus(Member member, boolean responsive, long lagMillis, boolean regressed) {
    /** A new leader has not heard yet how far the member is. This lasts at most a second. */
    public static final long UNKNOWN_LAG = Long.MAX_VALUE;
  }
}
