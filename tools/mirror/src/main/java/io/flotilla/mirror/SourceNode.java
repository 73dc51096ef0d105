package io.flotilla.mirror;

/** An address of the source. It identifies a node, because outdated nodes can disagree on IDs. */
record SourceNode(String host, int port) {
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
