package io.flotilla.cluster.protocol;

import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import java.util.List;

/**
 * The outcome of {@code init}, from which the catalog's first command creates the cluster.
 *
 * @param formatVersion the cluster's initial format version, or 0 for the first one
 * @param requestId that of the init request, by which any node recognizes a retry of it
 */
public record BootstrapRecord(
    long clusterId,
    List<NodeInfo> nodes,
    List<Member> catalogVoters,
    int groupCount,
    int replicationFactor,
    @Since(2) int formatVersion,
    @Since(2) String requestId) {}
