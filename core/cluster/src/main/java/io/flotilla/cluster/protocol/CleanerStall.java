package io.flotilla.cluster.protocol;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;

/** Why the last pass of the cleaner over a partition has not finished. */
public enum CleanerStall {
  /** A batch keeps superseded records, because its other ones do not compress well enough. */
  @Tag(5810)
  @Since(5)
  OVERSIZED_OUTPUT,

  @Tag(5811)
  @Since(5)
  MALFORMED_BATCH,

  @Tag(5812)
  @Since(5)
  DAMAGED_SEGMENT,

  @Tag(5813)
  @Since(5)
  FULL_DISK,

  @Tag(5814)
  @Since(5)
  MEMBER_BEHIND;

  public static final int MIN_FORMAT_VERSION = 5;
}
