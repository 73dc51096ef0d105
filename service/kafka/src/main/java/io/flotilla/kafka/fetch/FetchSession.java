package io.flotilla.kafka.fetch;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.network.Connection;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a client reads, with their {@link LogReader}. It lasts for one request unless
 * it is made incremental (KIP-227). Owned by the event loop, except for the reader.
 */
final class FetchSession {
  static final int NO_SESSION_ID = 0;

  /** A poll of at most this many partitions waits without permits. */
  private static final int UNBUDGETED_PARTITION_COUNT = 64;

  /** A partition as the client names it, and the offset at which it joined the session. */
  record Partition(Topic topic, int index, long initialOffset) {}

  private record Position(
      int partitionId,
      long offset,
      int maxBytes,
      int expectedLeaderEpoch,
      boolean rejectsPredecessors) {}

  private final Connection connection;
  private final Supplier<PartitionService> serviceSelector;
  private final Semaphore partitionPermits;
  private final Semaphore waitPermits;
  private final boolean isGlobalConsumer;
  private final Int2ObjectMap<Partition> partitionsById = new Int2ObjectOpenHashMap<>();

  // The event loop records changes here, and the node thread applies them at the next poll.
  private final ArrayList<Position> changedPositions = new ArrayList<>();
  private final IntList removedPartitionIds = new IntArrayList();

  private int sessionId = NO_SESSION_ID;
  private int expectedEpoch = 1;
  private int permitCount;
  private int waitPermitCount;

  /** The topics of the latest view that had all topics of the session. */
  private Map<String, Topic> checkedTopics = Map.of();

  /** Confined to the node thread. */
  private @Nullable LogReader reader;

  FetchSession(
      Connection connection,
      Supplier<PartitionService> serviceSelector,
      Semaphore partitionPermits,
      Semaphore waitPermits,
      boolean isGlobalConsumer) {
    this.isGlobalConsumer = isGlobalConsumer;
    this.waitPermits = waitPermits;
    this.connection = connection;
    this.serviceSelector = serviceSelector;
    this.partitionPermits = partitionPermits;
  }

  int getSessionId() {
    return sessionId;
  }

  /** Returns false, and changes nothing, unless {@code epoch} is the next one of the session. */
  boolean tryAdvanceEpoch(int epoch) {
    if (epoch != expectedEpoch) {
      return false;
    }
    expectedEpoch = epoch == Integer.MAX_VALUE ? 1 : epoch + 1;
    return true;
  }

  /** Keeps the session beyond this request, if the server-wide limit admits its partitions. */
  boolean tryRetain() {
    int missingCount = partitionsById.size() - permitCount;
    if (missingCount > 0) {
      if (!partitionPermits.tryAcquire(missingCount)) {
        return false;
      }
      permitCount += missingCount;
    }
    if (sessionId == NO_SESSION_ID) {
      sessionId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    }
    return true;
  }

  /** Returns whether a poll may wait. Called once for a session that is not retained. */
  boolean tryPermitWait() {
    if (sessionId != NO_SESSION_ID || partitionsById.size() <= UNBUDGETED_PARTITION_COUNT) {
      return true;
    }
    waitPermitCount = waitPermits.tryAcquire(partitionsById.size()) ? partitionsById.size() : 0;
    return waitPermitCount > 0;
  }

  void setPosition(Topic topic, int partitionId, FetchRequestData.FetchPartition position) {
    if (!partitionsById.containsKey(partitionId)) {
      partitionsById.put(
          partitionId, new Partition(topic, position.partition(), position.fetchOffset()));
    }
    changedPositions.add(
        new Position(
            partitionId,
            position.fetchOffset(),
            Math.max(0, position.partitionMaxBytes()),
            Math.max(LogService.ANY_LEADER_EPOCH, position.currentLeaderEpoch()),
            isGlobalConsumer && topic.importState() == null));
  }

  /** Rotates the positions of a full request so that {@code partitionId}, if present, is first. */
  void rotatePositions(int partitionId) {
    for (int index = 0; index < changedPositions.size(); index++) {
      if (changedPositions.get(index).partitionId() == partitionId) {
        Collections.rotate(changedPositions, -index);
        return;
      }
    }
  }

  /** Returns the first partition whose records did not fit into the first poll, or NO_PARTITION. */
  int findDeferredPartitionId(List<LogReader.PartitionData> results) {
    for (LogReader.PartitionData result : results) {
      if (result.error() == LogError.NONE
          && result.batches().length == 0
          && result.endOffset() > getPartition(result.partitionId()).initialOffset()) {
        return result.partitionId();
      }
    }
    return TopicLookup.NO_PARTITION;
  }

  /** In one request, all removals must precede all calls of {@link #setPosition}. */
  void removePartition(int partitionId) {
    if (partitionsById.remove(partitionId) != null) {
      removedPartitionIds.add(partitionId);
    }
  }

  /** Returns whether {@code view} lacks a topic of the session, whose name may have a new topic. */
  @SuppressWarnings("ReferenceEquality") // The view replaces the instance only on a change.
  boolean hasDeletedTopic(ClusterView view) {
    if (view.getTopics() != checkedTopics
        && partitionsById.values().stream()
            .anyMatch(partition -> view.findTopic(partition.topic().topicId()) == null)) {
      return true;
    }
    checkedTopics = view.getTopics();
    return false;
  }

  boolean isEmpty() {
    return partitionsById.isEmpty();
  }

  Partition getPartition(int partitionId) {
    return Objects.requireNonNull(partitionsById.get(partitionId));
  }

  /** Called on the node thread, while the connection is suspended. */
  void pollReader(
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      PollMemory memory,
      Consumer<List<LogReader.PartitionData>> callback) {
    PartitionService service = serviceSelector.get();
    if (reader == null) {
      reader = service.openReader();
    }
    for (int i = 0; i < removedPartitionIds.size(); i++) {
      reader.removePartition(removedPartitionIds.getInt(i));
    }
    for (Position position : changedPositions) {
      reader.setPosition(
          position.partitionId(),
          position.offset(),
          position.maxBytes(),
          position.expectedLeaderEpoch());
      if (position.rejectsPredecessors()) {
        reader.rejectPredecessorPositions(position.partitionId());
      }
    }
    removedPartitionIds.clear();
    boolean large = changedPositions.size() > UNBUDGETED_PARTITION_COUNT;
    changedPositions.clear();
    if (large) {
      changedPositions.trimToSize();
    }
    reader.poll(minBytes, maxBytes, maxWaitNanos, memory, callback);
  }

  void close() {
    partitionPermits.release(permitCount);
    permitCount = 0;
    waitPermits.release(waitPermitCount);
    waitPermitCount = 0;
    connection.submitToNodeThread(
        () -> {
          if (reader != null) {
            reader.close();
          }
        });
  }
}
