package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Member;
import java.time.Duration;
import java.util.function.Consumer;

/** Applies the shared log of a {@link FakeCluster} to one real {@link CatalogService}. */
final class FakeCatalogReplica implements ReplicatedLog {
  private final FakeCluster cluster;
  private final FakeGroup group;
  private final Member member;
  private final Scheduler scheduler;
  private final CatalogService service;
  private int appliedCount;
  private long leadingTerm;

  FakeCatalogReplica(FakeCluster cluster, Member member, CatalogHost host, Scheduler scheduler) {
    this.cluster = cluster;
    this.group = cluster.groups.get(CATALOG_GROUP_ID);
    this.member = member;
    this.scheduler = scheduler;
    this.service = host.createService(this);
  }

  void followLog() {
    if (isLeading() && leadingTerm != group.term) {
      leadingTerm = 0;
      service.stopLeading();
    }
    while (appliedCount < cluster.catalogLog.size()) {
      byte[] command = cluster.catalogLog.get(appliedCount++);
      service.applyCommand(appliedCount, group.term, command);
    }
    if (!isLeading() && member.equals(group.leader)) {
      // Every leader continues from a snapshot, so state that snapshots omit breaks a test.
      service.restoreSnapshot(service.captureSnapshot().get());
      leadingTerm = group.term;
      service.startLeading();
    }
  }

  void close() {
    service.close();
  }

  @Override
  public boolean isLeading() {
    return leadingTerm != 0;
  }

  @Override
  public int getLeaderNodeId() {
    return group.leader == null ? GroupResponse.NO_LEADER : group.leader.nodeId();
  }

  @Override
  public long getTerm() {
    return group.term;
  }

  @Override
  public void propose(byte[] command, Consumer<Boolean> callback) {
    confirmRead(
        leading -> {
          if (leading) {
            cluster.catalogLog.add(command);
            followLog();
          }
          callback.accept(leading);
        });
  }

  @Override
  public void confirmRead(Consumer<Boolean> callback) {
    long term = leadingTerm;
    scheduler.schedule(
        Duration.ofMillis(3).toNanos(),
        () -> callback.accept(term == group.term && group.canCommit()));
  }
}
