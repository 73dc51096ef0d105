package io.flotilla.cluster.protocol;

/**
 * An element of {@link Topology#versionVector}. A catalog that has lost entries reuses their
 * versions, but under another {@code leadershipId}.
 */
public record ChangeId(long leadershipId, long version) {
  /** The leadership ID of a command that release 0.1 or 0.2 has proposed. */
  public static final long NO_LEADERSHIP_ID = 0;
}
