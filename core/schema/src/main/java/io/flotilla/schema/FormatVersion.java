package io.flotilla.schema;

/** The range of format versions that this release reads and writes. */
public final class FormatVersion {
  public static final int FIRST = 1;
  public static final int LATEST = 4;

  private FormatVersion() {}

  /** Returns {@code version} as a {@link Since} component holds it: 0 stands for the first. */
  public static int toComponent(int version) {
    return version == FIRST ? 0 : version;
  }
}
