package io.flotilla.cluster.protocol;

/** An element of {@link Topology#versionVector}. */
public record ChangeId(long leadershipId, long version) {
  /** The leadership ID of a command that any release but 0.3 has proposed. */
  public static final long NO_LEADERSHIP_ID = 0;
}
