package io.flotilla.catalog.state;

import io.flotilla.cluster.protocol.NodeInfo;

/** A registered node. A retired one gets no replicas until an operator reinstates it. */
public record CatalogNode(NodeInfo info, boolean retired) {
  public int getNodeId() {
    return info.nodeId();
  }
}
