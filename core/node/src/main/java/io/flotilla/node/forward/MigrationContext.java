package io.flotilla.node.forward;

/** What the migrating connections of a node share. */
record MigrationContext(
    ForwardingContext forwarding,
    Handovers handovers,
    Failovers failovers,
    ClientDrain drain,
    SwitchFence fence,
    ServerResources resources,
    AttemptSender sender) {

  interface AttemptSender {
    void sendAttempt(int nodeId, AppendAttempt attempt);
  }
}
