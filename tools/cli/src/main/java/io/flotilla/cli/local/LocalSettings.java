package io.flotilla.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.flotilla.cli.console.CommandException;
import io.flotilla.server.ServerOptions;
import java.lang.management.ManagementFactory;

/**
 * What a local cluster remembers between commands.
 *
 * @param nodeCount also the highest node ID, because IDs are never reused
 * @param groupCount the number of groups at initialization
 */
public record LocalSettings(
    int basePort,
    int nodeCount,
    int groupCount,
    int nodeHeapMegabytes,
    int nodeProcessorCount,
    boolean initialized) {
  /** Every port is less than this far above the base port. */
  public static final int PORT_RANGE_SIZE = 1000;

  // With the default base port, node 1 has the default ports of "flotilla server".
  static final int PEER_PORT_OFFSET =
      ServerOptions.DEFAULT_PEER_PORT - ServerOptions.DEFAULT_KAFKA_PORT;
  static final int ADMIN_PORT_OFFSET =
      ServerOptions.DEFAULT_ADMIN_PORT - ServerOptions.DEFAULT_KAFKA_PORT;

  /** Beyond this count, peer ports would overlap admin ports. */
  public static final int MAX_NODE_COUNT = ADMIN_PORT_OFFSET - PEER_PORT_OFFSET;

  private static final int MIN_HEAP_MEGABYTES = 128;
  private static final int MAX_DEFAULT_HEAP_MEGABYTES = 2048;

  public LocalSettings {
    CommandException.checkRange("--base-port", basePort, 1, 65536 - PORT_RANGE_SIZE);
    CommandException.checkRange("--nodes", nodeCount, 1, MAX_NODE_COUNT);
    CommandException.checkRange("--groups", groupCount, 1, Integer.MAX_VALUE);
    CommandException.checkRange("--node-heap-mb", nodeHeapMegabytes, MIN_HEAP_MEGABYTES, 1 << 20);
    CommandException.checkRange("--node-processors", nodeProcessorCount, 1, 1024);
  }

  /**
   * Sizes the nodes from the machine. The heaps take a third of its memory, which leaves room for
   * growth by half, for the clients and for the page cache.
   */
  public static LocalSettings createDefault(int basePort, int nodeCount, int groupCount) {
    int divisor = Math.max(1, nodeCount);
    long memoryMegabytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int coreCount = Runtime.getRuntime().availableProcessors();
    return new LocalSettings(
        basePort,
        nodeCount,
        groupCount,
        Math.clamp(memoryMegabytes / 3 / divisor, MIN_HEAP_MEGABYTES, MAX_DEFAULT_HEAP_MEGABYTES),
        Math.min(coreCount, Math.max(2, Math.ceilDiv(coreCount, divisor))),
        false);
  }

  LocalSettings withNodeCount(int newNodeCount) {
    return new LocalSettings(
        basePort, newNodeCount, groupCount, nodeHeapMegabytes, nodeProcessorCount, initialized);
  }

  LocalSettings withResources(int heapMegabytes, int processorCount) {
    return new LocalSettings(
        basePort, nodeCount, groupCount, heapMegabytes, processorCount, initialized);
  }

  LocalSettings markInitialized() {
    return new LocalSettings(
        basePort, nodeCount, groupCount, nodeHeapMegabytes, nodeProcessorCount, true);
  }
}
