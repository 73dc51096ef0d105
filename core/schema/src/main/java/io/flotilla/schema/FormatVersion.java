package io.flotilla.schema;

/** The range of format versions that this release reads and writes. */
public final class FormatVersion {
  public static final int FIRST = 1;

  /**
   * The lowest version at which a cluster runs. Stored data of a lower one is still read, after a
   * stop of all nodes.
   */
  public static final int MIN_RUNNING = 3;

  public static final int LATEST = 5;

  private FormatVersion() {}
}
