package io.flotilla.cluster.protocol;

import io.flotilla.raft.Member;
import java.util.List;

/** The outcome of {@code init}, from which the catalog's first command creates the cluster. */
public record Founding(
    long clusterId,
    List<NodeInfo> nodes,
    List<Member> catalogVoters,
    int groupCount,
    int replicationFactor) {}
