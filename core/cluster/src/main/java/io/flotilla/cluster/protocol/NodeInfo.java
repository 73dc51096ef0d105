package io.flotilla.cluster.protocol;

/**
 * How a node describes itself. Addresses are "host:port".
 *
 * @param directoryId changes when the node has lost synced writes, and with them all its replicas
 * @param host the failure domain that no two members of a group share
 */
public record NodeInfo(
    int nodeId,
    long directoryId,
    String peerAddress,
    String kafkaHost,
    int kafkaPort,
    String adminAddress,
    String host,
    String zone) {}
