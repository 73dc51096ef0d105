package io.flotilla.kafka.fetch;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.FetchedRanges;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.RequestMemory;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.MemoryBudget;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Fetch, for one connection. A session belongs to its connection and ends with it, so sessions need
 * no eviction. Any doubt about a session is answered with a session error, after which the client
 * sends a full request.
 */
public final class FetchHandler implements ApiHandler {
  private static final int NEW_SESSION_EPOCH = 0;
  private static final int SESSIONLESS_EPOCH = -1;
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;
  private static final int MAX_WAIT_MILLIS = 30_000;

  /** A client that permits less of a wait is never deferred as a tail reader. */
  private static final int MIN_DEFERRABLE_WAIT_MILLIS = 10;

  /** The longest pause of a connection whose poll found no records and could not wait. */
  private static final int MAX_PAUSE_MILLIS = 250;

  private final Backend backend;
  private final TopicResolver topicResolver;
  private final Semaphore sessionPartitionPermits;
  private final Semaphore waitingPartitionPermits;
  private final FetchState state;

  public FetchHandler(
      Backend backend,
      TopicResolver topicResolver,
      Semaphore sessionPartitionPermits,
      Semaphore waitingPartitionPermits,
      FetchState state) {
    this.state = state;
    this.waitingPartitionPermits = waitingPartitionPermits;
    this.backend = backend;
    this.topicResolver = topicResolver;
    this.sessionPartitionPermits = sessionPartitionPermits;
  }

  @Override
  public void handleRequest(Request request) {
    boolean isGlobalConsumer = request.client().profile.isGlobalConsumer(request);
    FetchRequestData fetch = request.parseBody(FetchRequestData::new);
    if (fetch.sessionEpoch() == NEW_SESSION_EPOCH || fetch.sessionEpoch() == SESSIONLESS_EPOCH) {
      topicResolver.resolveTopics(
          request,
          lookup -> hasAllPartitions(request, fetch, lookup),
          lookup -> handleFullFetch(request, fetch, lookup, isGlobalConsumer));
    } else {
      handleIncrementalFetch(request, fetch, new TopicLookup(backend.getView(), false));
    }
  }

  public boolean isLongPolling() {
    return state.isLongPolling();
  }

  /** Makes the client name all its partitions in its next request. */
  public void closeSession() {
    state.closeSession();
  }

  public void close() {
    state.closeSession();
    state.finishPoll(0, () -> 0);
  }

  private void handleFullFetch(
      Request request, FetchRequestData fetch, TopicLookup lookup, boolean isGlobalConsumer) {
    var session =
        new FetchSession(
            request.getConnection(),
            request.selectReadService(),
            sessionPartitionPermits,
            waitingPartitionPermits,
            isGlobalConsumer);
    state.replaceSession(session);
    var response = new FetchResponseBuilder(request.version());
    setPositions(request, fetch, lookup, session, response);
    session.rotatePositions(state.deferredPartitionId);
    // A session would have to repeat the errors of missing partitions in every response.
    if (fetch.sessionEpoch() == NEW_SESSION_EPOCH && response.isEmpty() && !session.isEmpty()) {
      var _ = session.tryRetain();
    }
    schedulePoll(request, fetch, session, response);
  }

  private void handleIncrementalFetch(Request request, FetchRequestData fetch, TopicLookup lookup) {
    FetchSession session = state.getSession();
    if (session == null
        || session.getSessionId() != fetch.sessionId()
        || session.hasDeletedTopic(lookup.view())) {
      sendSessionError(request, Errors.FETCH_SESSION_ID_NOT_FOUND);
      return;
    }
    if (!session.tryAdvanceEpoch(fetch.sessionEpoch())) {
      sendSessionError(request, Errors.INVALID_FETCH_SESSION_EPOCH);
      return;
    }
    for (ForgottenTopic forgotten : fetch.forgottenTopicsData()) {
      Topic topic = findTopic(request, lookup, forgotten.topic(), forgotten.topicId());
      for (int partitionIndex : forgotten.partitions()) {
        session.removePartition(TopicLookup.findPartitionId(topic, partitionIndex));
      }
    }
    var response = new FetchResponseBuilder(request.version());
    setPositions(request, fetch, lookup, session, response);
    if (response.isEmpty() && session.tryRetain()) {
      schedulePoll(request, fetch, session, response);
    } else {
      sendSessionError(request, Errors.FETCH_SESSION_ID_NOT_FOUND);
    }
  }

  private void sendSessionError(Request request, Errors error) {
    state.closeSession();
    request.sendResponse(new FetchResponseData().setErrorCode(error.code()));
  }

  private static boolean hasAllPartitions(
      Request request, FetchRequestData fetch, TopicLookup lookup) {
    for (FetchTopic fetchTopic : fetch.topics()) {
      Topic topic = findTopic(request, lookup, fetchTopic.topic(), fetchTopic.topicId());
      for (FetchPartition position : fetchTopic.partitions()) {
        if (TopicLookup.findPartitionId(topic, position.partition()) == TopicLookup.NO_PARTITION) {
          return false;
        }
      }
    }
    return true;
  }

  /** Passes the request's positions to {@code session}, and missing partitions to the response. */
  private void setPositions(
      Request request,
      FetchRequestData fetch,
      TopicLookup lookup,
      FetchSession session,
      FetchResponseBuilder response) {
    for (FetchTopic fetchTopic : fetch.topics()) {
      Topic topic = findTopic(request, lookup, fetchTopic.topic(), fetchTopic.topicId());
      boolean denied = isDenied(request, fetchTopic, topic);
      Errors missingPartitionError =
          topic == null && lookup.confirmed() && usesTopicIds(request)
              ? Errors.UNKNOWN_TOPIC_ID
              : lookup.getMissingPartitionError();
      for (FetchPartition position : fetchTopic.partitions()) {
        int partitionId = TopicLookup.findPartitionId(topic, position.partition());
        if (denied) {
          response.addMissingPartition(
              fetchTopic, position.partition(), Errors.TOPIC_AUTHORIZATION_FAILED);
        } else if (topic == null || partitionId == TopicLookup.NO_PARTITION) {
          response.addMissingPartition(fetchTopic, position.partition(), missingPartitionError);
        } else {
          session.setPosition(topic, partitionId, position);
        }
      }
    }
  }

  /** An unknown topic ID has no name to authorize, and is reported as unknown. */
  private static boolean isDenied(Request request, FetchTopic requested, @Nullable Topic topic) {
    return topic != null
        ? !request.isTopicAllowed(Permission.READ, topic.name())
        : !usesTopicIds(request) && !request.isTopicAllowed(Permission.READ, requested.topic());
  }

  private static @Nullable Topic findTopic(
      Request request, TopicLookup lookup, String name, Uuid topicId) {
    return usesTopicIds(request) ? lookup.findTopic(topicId) : lookup.findTopic(name);
  }

  private static boolean usesTopicIds(Request request) {
    return request.version() >= FIRST_VERSION_WITH_TOPIC_IDS;
  }

  /** A tail reader would otherwise send a request, with a ReadIndex round, for every commit. */
  private void schedulePoll(
      Request request,
      FetchRequestData fetch,
      FetchSession session,
      FetchResponseBuilder response) {
    if (state.caughtUp && response.isEmpty() && fetch.maxWaitMs() >= MIN_DEFERRABLE_WAIT_MILLIS) {
      request
          .getConnection()
          .scheduleTailPoll(
              () -> request.runIfOpen(() -> pollSession(request, fetch, session, response)));
    } else {
      pollSession(request, fetch, session, response);
    }
  }

  private void pollSession(
      Request request,
      FetchRequestData fetch,
      FetchSession session,
      FetchResponseBuilder response) {
    if (session.isEmpty()) {
      sendResults(request, session, response, List.of());
      return;
    }
    MemoryBudget responseBudget = request.getConnection().getResponseBudget();
    // That budget has the responses with few records, which can still name many partitions.
    if (responseBudget.isExhausted() && !state.readingTail) {
      responseBudget.addWaiter(
          () -> request.runIfOpen(() -> pollSession(request, fetch, session, response)));
      return;
    }
    int requestedWaitMillis =
        response.isEmpty() ? Math.clamp(fetch.maxWaitMs(), 0, MAX_WAIT_MILLIS) : 0;
    int maxWaitMillis =
        requestedWaitMillis > 0 && session.tryPermitWait() ? requestedWaitMillis : 0;
    int pauseMillis = Math.min(requestedWaitMillis - maxWaitMillis, MAX_PAUSE_MILLIS);
    int maxBytes = state.startPoll(fetch.maxBytes(), maxWaitMillis);
    int minBytes = Math.clamp(fetch.minBytes(), 0, Math.max(1, maxBytes));

    long maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
    Connection connection = request.getConnection();
    PollMemory memory = connection.createPollMemory(RequestMemory.UNBUDGETED_RESPONSE_BYTES);
    Consumer<List<LogReader.PartitionData>> sender =
        results -> {
          SharedBudget.Reservation reservation = memory.takeReservation(results);
          connection.submitFromNodeThread(
              () -> {
                if (reservation != null) {
                  request.client().memory.setResponseReservation(reservation);
                }
                request.runIfOpen(
                    () -> {
                      state.readingTail = reservation == null;
                      state.caughtUp = FetchState.isCaughtUp(results, maxBytes);
                      sendResults(request, session, response, results);
                      if (pauseMillis > 0 && response.getBatchBytes() == 0) {
                        pauseConnection(connection, pauseMillis);
                      }
                    });
              });
        };
    connection.submitToNodeThread(
        () -> session.pollReader(minBytes, maxBytes, maxWaitNanos, memory, sender));
    if (maxWaitMillis > 0) {
      request.client().memory.releaseAfterSubmittedTasks();
    }
  }

  /** Keeps a client from repeating an empty poll at once, and holds no memory meanwhile. */
  private static void pauseConnection(Connection connection, int pauseMillis) {
    connection.suspendProcessing();
    var _ =
        connection
            .getChannel()
            .eventLoop()
            .schedule(connection::resumeProcessing, pauseMillis, TimeUnit.MILLISECONDS);
  }

  private static long getRoundTripNanos(Request request) {
    return request.getConnection().getChannel() instanceof EpollSocketChannel socket
            && socket.isActive()
        ? TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt())
        : 0;
  }

  /** {@code session} has served one request, so its initial offsets are those of that request. */
  private static List<FetchedRanges.Range> listRanges(
      FetchSession session, List<LogReader.PartitionData> results) {
    List<FetchedRanges.Range> ranges = new ArrayList<>();
    for (LogReader.PartitionData result : results) {
      byte[] batches = result.batches();
      if (batches.length > 0) {
        int position = FetchState.findLastPosition(batches);
        ranges.add(
            new FetchedRanges.Range(
                result.partitionId(),
                session.getPartition(result.partitionId()).initialOffset(),
                RecordBatches.getEndOffset(batches, position),
                RecordBatches.getLeaderEpoch(batches, position)));
      }
    }
    return ranges;
  }

  private void sendResults(
      Request request,
      FetchSession session,
      FetchResponseBuilder response,
      List<LogReader.PartitionData> results) {
    ClusterView view = backend.getView();
    for (LogReader.PartitionData result : results) {
      response.addResult(session.getPartition(result.partitionId()), result, view);
    }

    state.finishPoll(response.getBatchBytes(), () -> getRoundTripNanos(request));
    if (session.getSessionId() == FetchSession.NO_SESSION_ID) {
      state.deferredPartitionId = session.findDeferredPartitionId(results);
      if (request.client().profile.canFetchDuringValidation()) {
        request.client().fetchedRanges.recordResponse(listRanges(session, results));
      }
      state.closeSession();
    }
    request.client().memory.recordRead(request.api(), response.getBatchBytes());
    request.sendResponse(response.build(session.getSessionId()));
  }
}
