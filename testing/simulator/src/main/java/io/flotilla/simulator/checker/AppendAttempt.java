package io.flotilla.simulator.checker;

import io.flotilla.simulator.cluster.SimulatedNode;

/** One arrival of a batch at a node. {@code attemptId} is unique in a run. */
public record AppendAttempt(
    long attemptId, ProducedBatch batch, SimulatedNode node, long arrivalNanos) {}
