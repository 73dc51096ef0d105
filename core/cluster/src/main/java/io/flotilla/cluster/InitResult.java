package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;

/** The outcome of {@link Cluster#init}. */
public sealed interface InitResult {
  /** This call, or another one with the same request ID and parameters, created the cluster. */
  record Founded(BootstrapRecord bootstrapRecord) implements InitResult {}

  /**
   * An earlier or concurrent call chose {@code bootstrapRecord}; this call's parameters are
   * ignored.
   */
  record AlreadyInitialized(BootstrapRecord bootstrapRecord) implements InitResult {}

  /** The timeout passed, usually because nodes are missing. The call can be repeated. */
  record Waiting(String reason) implements InitResult {}

  /** The parameters are invalid, or cannot be met by the nodes that were found. */
  record Refused(String reason) implements InitResult {}
}
