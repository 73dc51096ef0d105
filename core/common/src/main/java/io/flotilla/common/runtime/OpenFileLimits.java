package io.flotilla.common.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the file descriptors of a node among their users. At least a quarter remains for the
 * connections of peers, the WAL, short file operations and the JVM.
 */
public record OpenFileLimits(long totalCount) {
  /** The limit of this process, which the JVM has raised to the hard limit. */
  public static final OpenFileLimits PROCESS =
      new OpenFileLimits(
          ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount());

  public int getClientConnectionCount() {
    return Math.clamp(totalCount / 8 * 5, 1, Integer.MAX_VALUE);
  }

  public int getSegmentFileCount() {
    return Math.clamp(totalCount / 16, 1, 2048);
  }

  public int getAdminConnectionCount() {
    return Math.clamp(totalCount / 32, 1, 256);
  }

  public int getPeerHandshakeCount() {
    return Math.clamp(totalCount / 32, 1, 1024);
  }
}
