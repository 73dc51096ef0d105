package io.flotilla.common.log;

/** The client connections of a node that is to be switched off. Called on the node thread. */
public interface DrainListener {
  /** While {@code draining}, the clients of forwarding services must be redirected. */
  void setDraining(boolean draining);

  /** Begins to close the idle connections. Only the first call of a drain has an effect. */
  void closeIdleConnections();

  /** Returns whether {@link #closeIdleConnections} has work left, or would have any. */
  boolean hasIdleConnections();
}
