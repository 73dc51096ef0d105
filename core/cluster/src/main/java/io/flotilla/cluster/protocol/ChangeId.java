package io.flotilla.cluster.protocol;

/**
 * Identifies a change of topics or users. A catalog that has lost entries reuses their topology
 * versions, but under another {@code leadershipId}.
 */
public record ChangeId(long leadershipId, long version) {
  /** The leadership ID of a command before format version 3. */
  public static final long NO_LEADERSHIP_ID = 0;
}
