package io.flotilla.cluster.protocol;

import io.flotilla.common.log.Topic;
import io.flotilla.schema.Since;
import java.util.List;

/**
 * The values of a {@link Topology} that show whether it stems from entries that the catalog has
 * lost. Within one log, the versions and the IDs never decrease.
 */
public record TopologySummary(
    long version,
    long topicsVersion,
    int topicsHash,
    int nextGroupId,
    int nextPartitionId,
    @Since(3) List<ChangeId> versionVector) {

  public static TopologySummary create(Topology topology) {
    int topicsHash = 0;
    for (Topic topic : topology.topics()) {
      topicsHash = 31 * topicsHash + topic.topicId().hashCode();
      topicsHash = 31 * topicsHash + topic.partitionIds().length;
    }
    return new TopologySummary(
        topology.version(),
        topology.topicsVersion(),
        topicsHash,
        topology.nextGroupId(),
        topology.nextPartitionId(),
        topology.versionVector());
  }

  /** Returns whether this has changes that {@code other}, of the same generation, lacks. */
  public boolean isAheadOf(TopologySummary other) {
    return Recovery.getGeneration(version) == Recovery.getGeneration(other.version)
        && (version > other.version
            || topicsVersion > other.topicsVersion
            || nextGroupId > other.nextGroupId
            || nextPartitionId > other.nextPartitionId
            || !VersionVectors.includesChanges(other.versionVector, versionVector)
            || (topicsVersion == other.topicsVersion && topicsHash != other.topicsHash));
  }
}
