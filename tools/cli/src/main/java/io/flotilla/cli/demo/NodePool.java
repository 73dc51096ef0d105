package io.flotilla.cli.demo;

import io.flotilla.cli.console.Progress;
import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalFiles;
import io.flotilla.cli.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Starts and destroys the nodes of a season, either during the load or before and after it. */
final class NodePool {
  private final LocalCluster cluster;
  private final Progress progress;
  private final boolean outsideLoad;
  private final List<LocalNode> retiredNodes = new ArrayList<>();
  private int deletedNodeCount;

  NodePool(LocalCluster cluster, Progress progress, boolean outsideLoad) {
    this.cluster = cluster;
    this.progress = progress;
    this.outsideLoad = outsideLoad;
  }

  /** Before the load: {@code count} is the total of the later calls of {@link #provideNodes}. */
  void prestartNodes(int count) throws IOException, InterruptedException {
    if (outsideLoad) {
      cluster.addNodes(count, progress);
    }
  }

  /** Returns when {@code count} more nodes have joined that hold nothing. */
  void provideNodes(int count) throws IOException, InterruptedException {
    if (!outsideLoad) {
      cluster.addNodes(count, progress);
    }
  }

  void retireNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    retiredNodes.addAll(nodes);
    LocalCluster.killNodes(nodes);
    if (!outsideLoad) {
      deleteRetiredNodes();
    }
    progress.printMessage(
        "  killed the retired nodes " + nodes.stream().map(LocalNode::id).toList());
  }

  boolean isRetired(LocalNode node) {
    return retiredNodes.contains(node);
  }

  void deleteRetiredNodes() throws IOException {
    for (; deletedNodeCount < retiredNodes.size(); deletedNodeCount++) {
      LocalFiles.deleteRecursively(retiredNodes.get(deletedNodeCount).getDirectory());
    }
  }
}
