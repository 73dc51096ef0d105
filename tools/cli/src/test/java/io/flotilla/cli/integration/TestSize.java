package io.flotilla.cli.integration;

/** The size of the scenarios: small enough for two cores, or full with -Dflotilla.test.full. */
record TestSize(
    int nodeCount,
    int groupCount,
    int addedNodeCount,
    int addedGroupCount,
    int partitionCount,
    int moveCount,
    int rate,
    int thirdPartyClientRate,
    int clientCount,
    int phaseSeconds) {
  static final TestSize SELECTED =
      Boolean.getBoolean("flotilla.test.full")
          ? new TestSize(12, 4, 6, 2, 4000, 300, 40_000, 2000, 500, 10)
          : new TestSize(3, 1, 3, 1, 24, 6, 200, 100, 4, 1);
}
