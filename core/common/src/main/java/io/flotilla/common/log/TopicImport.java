package io.flotilla.common.log;

import java.util.List;
import java.util.UUID;

/**
 * The state of a topic that takes {@link BatchImport}s instead of appends.
 *
 * @param importId names the source, so that an importer recognizes the topics that it has created
 * @param published whether clients see the topic
 * @param partitionIds the partitions that are not resumed or promoted yet
 * @param mirrored whether the importer is a mirror. Such a topic keeps this state after its
 *     promotion, so that a restarted mirror recognizes it
 */
public record TopicImport(
    UUID importId, boolean published, List<Integer> partitionIds, boolean mirrored) {
  public static final int MIN_FORMAT_VERSION = 4;

  /** The format version from which a promotion can leave a gap. */
  public static final int PROMOTION_GAP_FORMAT_VERSION = 5;

  public TopicImport(UUID importId, boolean published, List<Integer> partitionIds) {
    this(importId, published, partitionIds, /* mirrored= */ false);
  }

  public boolean isPromoted() {
    return mirrored && partitionIds.isEmpty();
  }
}
