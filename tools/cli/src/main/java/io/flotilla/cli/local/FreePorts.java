package io.flotilla.cli.local;

import io.flotilla.cli.console.CommandException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for a temporary cluster. */
public final class FreePorts {
  // Below Linux's ephemeral range, where an outgoing connection could take a node's port.
  private static final int FIRST_PORT = 12_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** The choice is random, so that clusters that start at the same time get different ports. */
  public static int findBasePort(int nodeCount) {
    return findBasePort(nodeCount, 0, 1);
  }

  /**
   * Divides the ports into {@code rangeCount} disjoint ranges, and uses the one at {@code
   * rangeIndex}.
   */
  public static int findBasePort(int nodeCount, int rangeIndex, int rangeCount) {
    int rangeSize = (END_PORT - FIRST_PORT) / rangeCount;
    int firstPort = FIRST_PORT + rangeIndex * rangeSize;
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPT_COUNT, firstPort, firstPort + rangeSize - LocalSettings.PORT_RANGE_SIZE)
        .filter(
            basePort ->
                IntStream.rangeClosed(1, nodeCount)
                    .allMatch(
                        id -> new LocalNode(Path.of(""), basePort, id).findPortInUse().isEmpty()))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "found no free ports for %d nodes; choose them with --base-port"
                        .formatted(nodeCount)));
  }
}
