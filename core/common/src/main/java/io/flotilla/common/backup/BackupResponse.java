package io.flotilla.common.backup;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link BackupRequest}. */
public sealed interface BackupResponse {
  Codec<BackupResponse> CODEC = Codec.create(BackupResponse.class);

  /** A {@code retriable} request may have taken effect. */
  @Tag(4400)
  @Since(4)
  record Failure(boolean retriable, String message) implements BackupResponse {}

  @Tag(4401)
  @Since(4)
  record Completed() implements BackupResponse {}

  /**
   * All topics, also internal and unpublished ones, and the users with their password verifiers.
   */
  @Tag(4402)
  @Since(4)
  record Catalog(long clusterId, List<Topic> topics, AccessPolicy accessPolicy)
      implements BackupResponse {}

  /** What one node knows. Partitions without a leader are absent. */
  @Tag(4403)
  @Since(4)
  record Routes(List<ClusterView.Broker> brokers, Map<Integer, Integer> leaderIdsByPartition)
      implements BackupResponse {}

  /** Those of the requested partitions that the node could read. */
  @Tag(4404)
  @Since(4)
  record Partitions(List<PartitionData> partitions) implements BackupResponse {}

  /**
   * One partition.
   *
   * @param batches empty if the position is outside the bounds, or the response is full
   * @param cleanedOffsets as of a time after the read. Null below format version 5, and if all
   *     batches are as they were appended
   * @param importedBounds null except for {@link BackupRequest.Position#createBoundsRead}
   */
  record PartitionData(
      int partitionId,
      long startOffset,
      long endOffset,
      byte[] batches,
      @Since(5) @Nullable CleanedOffsets cleanedOffsets,
      @Since(5) @Nullable ImportedBounds importedBounds) {
    public PartitionData(int partitionId, long startOffset, long endOffset, byte[] batches) {
      this(
          partitionId,
          startOffset,
          endOffset,
          batches,
          /* cleanedOffsets= */ null,
          /* importedBounds= */ null);
    }
  }

  @Tag(4405)
  @Since(4)
  record GroupIds(List<String> groupIds) implements BackupResponse {}

  @Tag(4406)
  @Since(4)
  record Offsets(Map<PartitionKey, CommittedOffset> offsets) implements BackupResponse {}

  /** {@code results} are in request order. */
  @Tag(4407)
  @Since(4)
  record Imported(List<BatchImport.Result> results) implements BackupResponse {}
}
