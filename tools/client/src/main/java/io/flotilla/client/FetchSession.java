package io.flotilla.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * A reader's long poll on one leader. After the first request it sends only the cursors that
 * changed, unless the server declines to keep a session. Owned by the reader's event loop.
 */
final class FetchSession {
  /** The first version that identifies topics by ID. */
  private static final int FETCH_VERSION = 13;

  /** Also the longest time that a newly assigned cursor waits for the request in flight. */
  private static final Duration MAX_WAIT = Duration.ofMillis(100);

  /** One partition can fill a response, since its rate is at most this per round trip. */
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  private final Reader reader;
  private final EventLoop eventLoop;
  private final ConnectionPool connections;
  private final Broker leader;

  private final Set<ReadCursor> cursors = new LinkedHashSet<>();

  private final List<ReadCursor> changedCursors = new ArrayList<>();
  private final Set<ReadCursor> forgottenCursors = new LinkedHashSet<>();
  private int sessionId;

  /** Zero asks for a new session with a full request. */
  private int sessionEpoch;

  private boolean fetching;
  private long deliveryCount;

  FetchSession(Reader reader, EventLoop eventLoop, ConnectionPool connections, Broker leader) {
    this.reader = reader;
    this.eventLoop = eventLoop;
    this.connections = connections;
    this.leader = leader;
  }

  static FetchRequestData.FetchPartition createPosition(
      Partition partition, Partition.Route route, long offset, int maxBytes) {
    return new FetchRequestData.FetchPartition()
        .setPartition(partition.getIndex())
        .setCurrentLeaderEpoch(route.leaderEpoch())
        .setFetchOffset(offset)
        .setPartitionMaxBytes(maxBytes);
  }

  void addCursor(ReadCursor cursor) {
    cursors.add(cursor);
    cursor.session = this;
    cursor.deliveryNumber = ++deliveryCount;
    markChanged(cursor);
    forgottenCursors.remove(cursor);
    if (!fetching) {
      fetching = true;
      eventLoop.execute(this::sendFetch);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Failures go to the reader.
  private void sendFetch() {
    if (cursors.isEmpty() || !reader.isActive()) {
      fetching = false;
      return;
    }
    var request =
        new MessageRequest<>(createRequest(), FETCH_VERSION, FetchResponseData.class, MAX_WAIT);
    request.setRoutingPartition(cursors.iterator().next().partition);
    connections
        .sendRequest(leader, request)
        .whenComplete(
            (response, failure) -> {
              try {
                if (failure == null) {
                  handleResponse(response);
                } else {
                  releaseCursors(String.valueOf(failure.getMessage()));
                }
                sendFetch();
              } catch (RuntimeException | Error exception) {
                reader.fail(exception);
              }
            });
  }

  private FetchRequestData createRequest() {
    var request =
        new FetchRequestData()
            .setReplicaId(-1)
            .setMinBytes(1)
            .setMaxBytes(MAX_RESPONSE_BYTES)
            .setMaxWaitMs((int) MAX_WAIT.toMillis())
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch);
    Map<Uuid, FetchRequestData.FetchTopic> topics = new LinkedHashMap<>();
    for (ReadCursor cursor : sessionEpoch == 0 ? listCursorsInTurn() : changedCursors) {
      cursor.changed = false;
      topics
          .computeIfAbsent(
              cursor.topicId, topicId -> new FetchRequestData.FetchTopic().setTopicId(topicId))
          .partitions()
          .add(
              createPosition(
                  cursor.partition,
                  Objects.requireNonNull(cursor.route),
                  cursor.getFetchOffset(),
                  MAX_RESPONSE_BYTES));
    }
    if (sessionEpoch != 0) {
      for (ReadCursor cursor : forgottenCursors) {
        request
            .forgottenTopicsData()
            .add(
                new FetchRequestData.ForgottenTopic()
                    .setTopicId(cursor.topicId)
                    .setPartitions(List.of(cursor.partition.getIndex())));
      }
    }
    // clear() takes time in proportion to the capacity, which is that of the full request.
    forgottenCursors.removeIf(_ -> true);
    changedCursors.clear();
    return request.setTopics(List.copyOf(topics.values()));
  }

  /** Cursors that received records come last, so that full responses starve no partition. */
  private List<ReadCursor> listCursorsInTurn() {
    return cursors.stream()
        .sorted(Comparator.comparingLong(cursor -> cursor.deliveryNumber))
        .toList();
  }

  private void markChanged(ReadCursor cursor) {
    cursor.changed = true;
    changedCursors.add(cursor);
  }

  private void handleResponse(FetchResponseData response) {
    if (response.errorCode() != Errors.NONE.code()) {
      ClientException exception =
          TransientException.createForError(
              Errors.forCode(response.errorCode()), "Fetch from " + leader);
      if (!(exception instanceof TransientException)) {
        throw exception;
      }
      sessionId = 0;
      releaseCursors(String.valueOf(exception.getMessage()));
      return;
    }
    sessionId = response.sessionId();
    sessionEpoch = sessionId == 0 ? 0 : sessionEpoch % Integer.MAX_VALUE + 1;
    for (FetchResponseData.FetchableTopicResponse topic : response.responses()) {
      for (FetchResponseData.PartitionData data : topic.partitions()) {
        ReadCursor cursor = reader.findCursor(topic.topicId(), data.partitionIndex());
        // A changed cursor was added after the request was sent, so the data is not its own.
        if (cursor != null && reader.isActive() && equals(cursor.session) && !cursor.changed) {
          handlePartitionData(cursor, data);
        }
      }
    }
  }

  private void handlePartitionData(ReadCursor cursor, FetchResponseData.PartitionData data) {
    long fetchOffset = cursor.getFetchOffset();
    if (!reader.handlePartitionData(cursor, data)) {
      cursors.remove(cursor);
      cursor.session = null;
      forgottenCursors.add(cursor);
    } else if (cursor.getFetchOffset() != fetchOffset) {
      cursor.deliveryNumber = ++deliveryCount;
      markChanged(cursor);
    }
  }

  private void releaseCursors(String reason) {
    sessionEpoch = 0;
    for (ReadCursor cursor : cursors) {
      cursor.session = null;
      reader.reassignCursor(cursor, reason);
    }
    cursors.clear();
    changedCursors.clear();
  }
}
