package io.flotilla.client;

import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A partition and its cached leader. A client has one instance per partition. Thread-safe. */
public final class Partition {
  record LeaderChange(Broker previousLeader, long timeNanos) {}

  /** {@code change} is the one that brought {@code leader}, and null for the first leader. */
  record Route(Broker leader, int leaderEpoch, @Nullable LeaderChange change) {
    boolean hasChangedLeaderWithin(long durationNanos) {
      return change != null && System.nanoTime() - change.timeNanos < durationNanos;
    }
  }

  private final String topic;
  private final int index;
  private final RouteSnapshots snapshots;

  /** Unique within the client. */
  final int id;

  final byte[] encodedTopic;
  private volatile @Nullable Route route;
  private volatile Uuid topicId = Uuid.ZERO_UUID;

  Partition(String topic, int index, int id, RouteSnapshots snapshots) {
    this.snapshots = snapshots;
    this.topic = topic;
    this.index = index;
    this.id = id;
    this.encodedTopic = topic.getBytes(StandardCharsets.UTF_8);
  }

  public String getTopic() {
    return topic;
  }

  public int getIndex() {
    return index;
  }

  @Nullable Route getRoute() {
    return route;
  }

  /** Returns whether the leader or its epoch changed since {@code previous} was read. */
  @SuppressWarnings("ReferenceEquality") // updateRoute replaces the instance only on a change.
  boolean hasRouteChanged(@Nullable Route previous) {
    return route != previous;
  }

  /** Ignores a lower epoch, because a node with stale metadata may answer after a leader hint. */
  synchronized void updateRoute(Broker leader, int leaderEpoch) {
    Route current = route;
    if (current == null) {
      setRoute(new Route(leader, leaderEpoch, /* change= */ null));
    } else if (leaderEpoch >= current.leaderEpoch && !leader.equals(current.leader)) {
      setRoute(new Route(leader, leaderEpoch, new LeaderChange(current.leader, System.nanoTime())));
    } else if (leaderEpoch > current.leaderEpoch) {
      setRoute(new Route(leader, leaderEpoch, current.change));
    }
  }

  /** Returns the ID of the latest known topic of this name. */
  Uuid getTopicId() {
    return topicId;
  }

  /** Also forgets the leader epoch, which starts again in a new topic of the same name. */
  synchronized void setTopicId(Uuid newTopicId) {
    if (!newTopicId.equals(topicId)) {
      topicId = newTopicId;
      setRoute(null);
    }
  }

  /** Records it first, so that a snapshot is never older than {@link #getRoute}. */
  private void setRoute(@Nullable Route newRoute) {
    snapshots.recordRoute(id, newRoute);
    route = newRoute;
  }

  @Override
  public String toString() {
    return topic + ":" + index;
  }
}
