package io.flotilla.node;

import io.flotilla.cluster.protocol.StateMachine;
import io.flotilla.node.replica.HostedGroup;
import java.util.function.Supplier;

/** Hosts the catalog's state machine, which has no segments. */
record HostedCatalog(StateMachine catalog) implements HostedGroup {
  @Override
  public void applyCommand(long index, long term, byte[] command) {
    catalog.applyCommand(index, term, command);
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return catalog.captureSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    catalog.restoreSnapshot(snapshot);
  }

  @Override
  public void startLeading() {
    catalog.startLeading();
  }

  @Override
  public void stopLeading() {
    catalog.stopLeading();
  }

  @Override
  public void close() {
    catalog.close();
  }
}
