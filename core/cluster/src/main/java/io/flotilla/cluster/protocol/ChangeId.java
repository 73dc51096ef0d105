package io.flotilla.cluster.protocol;

import io.flotilla.schema.Since;

/**
 * An element of {@link Topology#versionVector}. A catalog that has lost entries reuses their
 * versions, but under another {@code leadershipId}. A leader that resumes a memory snapshot keeps
 * that ID too.
 *
 * @param digest of the command, or {@link #NO_DIGEST}
 */
public record ChangeId(long leadershipId, long version, @Since(5) long digest) {
  /** The digest of a change from before format version 5. */
  public static final long NO_DIGEST = 0;

  /** The leadership ID of a command that release 0.1 or 0.2 has proposed. */
  public static final long NO_LEADERSHIP_ID = 0;

  public ChangeId(long leadershipId, long version) {
    this(leadershipId, version, NO_DIGEST);
  }

  boolean hasDigest() {
    return digest != NO_DIGEST;
  }
}
