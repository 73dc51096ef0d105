package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RouteSnapshotsTest {
  private final RouteSnapshots snapshots = new RouteSnapshots();
  private final Broker leader = new Broker("127.0.0.1", 9092);

  @Test
  void keepsASnapshotUnchangedAndShowsChangesInTheNext() {
    snapshots.extendTable(1);
    var partition = new Partition("events", 0, 0, snapshots);
    partition.updateRoute(leader, 1);
    Partition.Route[] first = snapshots.getSnapshot();
    assertThat(snapshots.getSnapshot()).isSameAs(first);

    partition.updateRoute(leader, 2);
    snapshots.extendTable(2);
    new Partition("events", 1, 1, snapshots).updateRoute(leader, 3);

    assertThat(first).extracting(Partition.Route::leaderEpoch).containsExactly(1);
    assertThat(snapshots.getSnapshot())
        .extracting(Partition.Route::leaderEpoch)
        .containsExactly(2, 3);
  }
}
