package io.flotilla.node;

import io.flotilla.cluster.ClusterOptions;
import io.flotilla.node.context.NodeTuning;
import java.util.List;

/**
 * The identity and addresses of a node. Addresses are "host:port" as other processes reach them.
 *
 * @param host the failure domain that no two members of a group share
 * @param seedAddresses peer addresses through which the node first finds its cluster
 */
public record NodeOptions(
    int nodeId,
    String peerAddress,
    String kafkaHost,
    int kafkaPort,
    String adminAddress,
    String host,
    String zone,
    List<String> seedAddresses,
    NodeTuning tuning) {
  ClusterOptions createClusterOptions() {
    return new ClusterOptions(
        nodeId,
        peerAddress,
        kafkaHost,
        kafkaPort,
        adminAddress,
        host,
        zone,
        seedAddresses,
        tuning.cluster());
  }
}
