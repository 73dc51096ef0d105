package io.flotilla.cluster;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import java.util.random.RandomGenerator;

/** What all parts of a {@link Cluster} share. {@code processId} is positive and random. */
record ClusterContext(
    ClusterOptions options,
    Messenger messenger,
    Scheduler scheduler,
    RandomGenerator random,
    long processId) {
  int getNodeId() {
    return options.nodeId();
  }

  ClusterTuning tuning() {
    return options.tuning();
  }
}
