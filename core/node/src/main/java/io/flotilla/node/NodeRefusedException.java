package io.flotilla.node;

/** The cluster does not admit this node, which must exit. The message is for the operator. */
public final class NodeRefusedException extends RuntimeException {
  NodeRefusedException(String message) {
    super(message);
  }
}
