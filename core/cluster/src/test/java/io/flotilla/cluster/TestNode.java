package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A simulated machine that runs a {@link Cluster} and records its events. */
final class TestNode implements Cluster.Listener {
  final SimulatedMachine machine;
  ClusterOptions options;
  Cluster cluster;
  Member catalogMember;
  String fatalError;
  private int initCount;

  TestNode(SimulatedMachine machine, ClusterOptions options) {
    this.machine = machine;
    this.options = options;
  }

  Cluster recover() throws IOException {
    SimulatedProcess process = machine.startProcess();
    catalogMember = null;
    fatalError = null;
    Messenger messenger = Messenger.create(options.nodeId(), options.peerAddress(), process);
    cluster = Cluster.recover(options, process, messenger);
    return cluster;
  }

  TestNode start() throws IOException {
    recover().start(this);
    return this;
  }

  /** Returns a list that receives the result. */
  List<InitResult> startInit(int groupCount, int expectedNodeCount) {
    return startInit(
        "init-%d-%d".formatted(options.nodeId(), ++initCount), groupCount, expectedNodeCount);
  }

  List<InitResult> startInit(String requestId, int groupCount, int expectedNodeCount) {
    List<InitResult> results = new ArrayList<>();
    cluster.init(requestId, groupCount, expectedNodeCount, 3, SECONDS.toNanos(60), results::add);
    return results;
  }

  boolean isRunning() {
    return machine.findProcess() != null;
  }

  RouteTable getRoutes() {
    return cluster.getRouteTable();
  }

  @Override
  public void handleJoined(BootstrapRecord bootstrapRecord, Member catalogMember) {
    this.catalogMember = catalogMember;
  }

  @Override
  public void handleFatalError(String message) {
    fatalError = message;
    machine.crashProcess();
  }
}
