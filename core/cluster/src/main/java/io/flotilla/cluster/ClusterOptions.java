package io.flotilla.cluster;

import io.flotilla.cluster.protocol.NodeInfo;
import java.util.List;

/**
 * The local node's configuration. See {@link NodeInfo} for the addresses.
 *
 * @param seedAddresses peer addresses of a few nodes, which may include the local one
 */
public record ClusterOptions(
    int nodeId,
    String peerAddress,
    String kafkaHost,
    int kafkaPort,
    String adminAddress,
    String host,
    String zone,
    List<String> seedAddresses,
    ClusterTuning tuning) {
  NodeInfo createNodeInfo(long directoryId) {
    return new NodeInfo(
        nodeId, directoryId, peerAddress, kafkaHost, kafkaPort, adminAddress, host, zone);
  }
}
