package io.flotilla.common.backup;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A request of a backup, a restore or a mirror. Each is idempotent, and can be answered with {@link
 * BackupResponse.Failure}. They name partitions and topics by ID, so none reaches the successor of
 * a deleted topic.
 */
public sealed interface BackupRequest {
  Codec<BackupRequest> CODEC = Codec.create(BackupRequest.class);

  /**
   * The most batch bytes in one message, unless it has a single batch. It leaves room for headers
   * within 1 MiB, above which Netty does not pool a buffer.
   */
  int MAX_BATCH_BYTES = 896 << 10;

  /** The most partitions in a request for bounds, batches or imports. */
  int MAX_PARTITION_COUNT = 1024;

  /** With the longest metadata, this many offsets stay below the lowest default request limit. */
  int MAX_OFFSET_COUNT = 256;

  /** Answered with a {@link BackupResponse.Catalog} that the catalog's quorum has confirmed. */
  @Tag(4400)
  @Since(4)
  record ReadCatalog() implements BackupRequest {}

  /** Answered with {@link BackupResponse.Routes}. */
  @Tag(4401)
  @Since(4)
  record ListRoutes() implements BackupRequest {}

  /**
   * For the leader. Answered with linearizable {@link BackupResponse.Partitions} without batches.
   */
  @Tag(4402)
  @Since(4)
  record ReadBounds(List<Integer> partitionIds) implements BackupRequest {}

  /** For the leader. Answered with {@link BackupResponse.Partitions}. */
  @Tag(4403)
  @Since(4)
  record ReadBatches(List<Position> positions) implements BackupRequest {}

  /** A read from the batch that has {@code offset}, or from the next one. */
  record Position(int partitionId, long offset, int maxBytes) {
    private static final long IMPORTED_BOUNDS_OFFSET = -1;

    /**
     * Returns a read of the bounds with their {@link ImportedBounds}. The commands of release 0.4
     * cannot decode those and never send it, and its nodes answer it with the bounds alone.
     */
    public static Position createBoundsRead(int partitionId) {
      return new Position(partitionId, IMPORTED_BOUNDS_OFFSET, 0);
    }

    boolean readsImportedBounds() {
      return offset == IMPORTED_BOUNDS_OFFSET;
    }
  }

  /**
   * For the leader of a partition of the offsets topic. Answered with {@link
   * BackupResponse.GroupIds}.
   */
  @Tag(4404)
  @Since(4)
  record ListGroups(int partitionIndex) implements BackupRequest {}

  /** For the coordinator. Answered with {@link BackupResponse.Offsets}. */
  @Tag(4405)
  @Since(4)
  record ReadOffsets(String groupId) implements BackupRequest {}

  /** Creates the topics whose names are free. Answered with {@link BackupResponse.Completed}. */
  @Tag(4406)
  @Since(4)
  record CreateTopics(List<TopicService.NewTopic> topics) implements BackupRequest {}

  /** For the leader. Answered with {@link BackupResponse.Imported}. */
  @Tag(4407)
  @Since(4)
  record ImportBatches(List<BatchImport> imports) implements BackupRequest {}

  /** For the coordinator. Answered with {@link BackupResponse.Completed}. */
  @Tag(4408)
  @Since(4)
  record ImportOffsets(String groupId, Map<PartitionKey, CommittedOffset> offsets)
      implements BackupRequest {}

  /**
   * Shows imported topics to clients, all at once. Answered with {@link BackupResponse.Completed}.
   */
  @Tag(4409)
  @Since(4)
  record PublishTopics(Map<String, UUID> topicIdsByName, long maxEndOffset)
      implements BackupRequest {}

  /** Applies {@link TopicChange.Mirror} actions. Answered with {@link BackupResponse.Completed}. */
  @Tag(6200)
  @Since(4)
  record MirrorTopics(List<TopicChange> changes) implements BackupRequest {}

  /**
   * For the coordinator; see {@link ConsumerGroupService#mirrorOffsets}. Answered with {@link
   * BackupResponse.Offsets}.
   */
  @Tag(6201)
  @Since(4)
  record MirrorOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> expectedOffsets,
      Map<PartitionKey, CommittedOffset> offsets)
      implements BackupRequest {}

  /** Returns whether the request waits for a change of the catalog. */
  default boolean changesCatalog() {
    return this instanceof CreateTopics
        || this instanceof PublishTopics
        || this instanceof MirrorTopics;
  }
}
