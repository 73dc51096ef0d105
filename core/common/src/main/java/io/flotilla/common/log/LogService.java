package io.flotilla.common.log;

import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.schema.Since;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The data interface of a node. Methods are called on the node thread and callbacks run on it,
 * exactly once, possibly before the method returns. Every request completes in bounded time.
 */
public interface LogService extends PartitionService {
  /** The format version from which every node serves forwarded reads and pipelined appends. */
  int FORWARDING_FORMAT_VERSION = 4;

  /** As an expected leader epoch: skips the check. */
  int ANY_LEADER_EPOCH = -1;

  /** As a timestamp to look up: the highest one in the partition. */
  long MAX_TIMESTAMP = -3;

  /** Receives the outcome of an append. */
  interface AppendCallback {
    /** {@code baseOffset} is -1 unless {@code error} is NONE; {@code startOffset} -1 if unknown. */
    void completeAppend(LogError error, long baseOffset, long startOffset, @Nullable Route route);

    /**
     * Called if {@code storedBatch} has the sequences of the appended {@code batch} but other
     * bytes. Tells {@code callback}, on the node thread, whether both encode the same records.
     */
    default void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
      callback.accept(false);
    }

    /**
     * Called if {@code batch} begins a producer epoch. Tells {@code callback}, on the node thread,
     * whether it can begin with a suffix of {@code storedBatch}.
     */
    default void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
      callback.accept(false);
    }

    default ProducerTraits getProducerTraits() {
      return ProducerTraits.NONE;
    }

    /** Returns how long the client waits for the outcome before it sends the batch again. */
    default long getTimeoutNanos() {
      return Long.MAX_VALUE;
    }

    /** Returns the version of the topology whose users permit the append, or 0 if it needs none. */
    default long getAuthorizingTopologyVersion() {
      return 0;
    }
  }

  /** Parses records, which are opaque to a node. Callable from any thread. */
  interface TimestampParser {
    /**
     * Returns the highest timestamp of the records from {@code minOffset} on, whatever the header
     * of {@code batch} says.
     */
    long computeMaxTimestamp(byte[] batch, long minOffset) throws IOException;
  }

  /**
   * The bounds of a partition. {@code endOffset} is exclusive. Offsets are -1 after an error.
   *
   * @param resumeGaps the gaps that a recovery, a restore, a promotion or a recreation has left
   *     between the bounds
   */
  record Offsets(
      LogError error,
      long startOffset,
      long endOffset,
      @Nullable Route route,
      @Since(Offsets.GAPS_FORMAT_VERSION) List<OffsetRange> resumeGaps) {
    public static final int GAPS_FORMAT_VERSION = 5;

    public Offsets(LogError error, long startOffset, long endOffset, @Nullable Route route) {
      this(error, startOffset, endOffset, route, List.of());
    }

    /** Returns the number of offsets from {@code offset} to the end, without those gaps. */
    public long countOffsetsFrom(long offset) {
      return new OffsetRange(Math.clamp(offset, startOffset, endOffset), endOffset)
          .subtractRanges(resumeGaps).stream()
              .mapToLong(range -> range.endOffset() - range.startOffset())
              .sum();
    }
  }

  /**
   * The result of a lookup by timestamp. {@code batch} is empty if none matches, or after an error.
   */
  record FoundBatch(LogError error, byte[] batch) {}

  /** The data disk, and the size of each partition that a local replica owns, by partition ID. */
  record DiskUsage(long totalBytes, long freeBytes, Map<Integer, Long> partitionBytes) {}

  /**
   * Returns a service for one client connection, which passes requests to the leaders of their
   * partitions unless {@code policy} redirects them. It keeps the order of the appends to a
   * partition, stores each at most once, and needs no closing. The caller checks the client's
   * permissions. Below {@link #FORWARDING_FORMAT_VERSION}, reads are always redirected.
   */
  default PartitionService createForwardingService(RedirectPolicy policy) {
    return this;
  }

  /**
   * Returns a service for one connection of a client that follows the leaders. After a leadership
   * transfer or a move, it forwards appends for a limited time, so that the clients reach the new
   * leader gradually. An acknowledgment has a route if the client is to switch. Needs {@link
   * #FORWARDING_FORMAT_VERSION}, and no closing.
   */
  default PartitionService createMigratingService(MigratingClient client) {
    return this;
  }

  /**
   * Tells {@code listener} of each failover and its partition ID, before the view has the
   * successor. A migrating service then forwards idempotent appends.
   */
  default void addFailoverListener(ObjIntConsumer<Failover> listener) {}

  /**
   * Tells {@code listener} whether this node is in maintenance or at the end of its retirement. The
   * clients of forwarding services must then be redirected, and the operation waits for that.
   */
  default void setDrainListener(DrainListener listener) {}

  /**
   * The requests that other nodes forward are refused, and no log is cleaned, until this has been
   * called.
   */
  default void serveForwardedRequests(RecordParser parser) {}

  /**
   * Like {@link #getOffsets}, but the end offset is that of the first record with an epoch above
   * {@code leaderEpoch}, if the partition has one.
   */
  void findEpochEnd(
      int partitionId, int expectedLeaderEpoch, int leaderEpoch, Consumer<Offsets> callback);

  /** Returns whether this node leads the partition, and its group has copied all the history. */
  default boolean hasLocalHistory(int partitionId) {
    return true;
  }

  /**
   * {@code offsets} is null below format version 5, and if all batches are as they were appended.
   */
  record CleanerState(@Nullable CleanedOffsets offsets) {}

  /**
   * Returns null unless this node leads the partition. The result covers every read that this node
   * has completed.
   */
  default @Nullable CleanerState findCleanerState(int partitionId) {
    return new CleanerState(/* offsets= */ null);
  }

  /** Returns null unless this node leads the partition, and that has such bounds. */
  default @Nullable ImportedBounds findImportedBounds(int partitionId) {
    return null;
  }

  /** Commits valid imports in their order, and reports their results in the same order. */
  void importBatches(List<BatchImport> imports, Consumer<List<BatchImport.Result>> callback);

  /**
   * Raises the start offset to {@code offset}, which is at most the end offset, at the partition's
   * leader. After an error, it may have been raised, or be raised later. So a caller first gets the
   * bounds, with the offset 0, and names no offset above them.
   */
  default void deleteRecords(int partitionId, long offset, Consumer<Offsets> callback) {
    callback.accept(new Offsets(LogError.UNAVAILABLE, -1, -1, null));
  }

  /** Returns the value that this node has last received. */
  default long getSetting(ClusterSetting setting) {
    return setting.getDefaultValue();
  }

  DiskUsage getDiskUsage();

  /** Returns how long this node currently takes to make a write durable, or 0 if it is idle. */
  default long getSyncLatencyNanos() {
    return 0;
  }

  /** Returns a producer ID that the cluster never issued before, or none if unavailable. */
  void allocateProducerId(Consumer<OptionalLong> callback);
}
