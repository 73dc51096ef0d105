package io.flotilla.kafka.api;

import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.common.runtime.SharedBudget.Reservation;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.SharedBudgets;
import io.flotilla.kafka.protocol.Api;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of the request for which a connection is suspended. They end with its response
 * or, if the connection closes, when the node thread has finished the request's calls. Confined to
 * the event loop.
 */
public final class RequestMemory {
  /** A response of at most this size needs no reservation. */
  public static final int UNBUDGETED_RESPONSE_BYTES = 16 * 1024;

  /** Heartbeats, and the requests of a client with few partitions, never wait. */
  private static final int UNBUDGETED_HEAP_BYTES = 32 * 1024;

  /** The heap for one byte of a request: an element of 16 bytes becomes objects of up to 512. */
  private static final int EXPANSION_FACTOR = 32;

  /** The same for the requests whose elements have 4 bytes. */
  private static final int DENSE_EXPANSION_FACTOR = 128;

  private final Connection connection;
  private final RequestPacing pacing;
  private final List<Reservation> reservations = new ArrayList<>();
  private @Nullable Reservation responseReservation;
  private int pendingCallCount;
  private boolean closed;

  RequestMemory(Connection connection) {
    this.connection = connection;
    pacing = new RequestPacing(connection);
  }

  /**
   * Returns whether the request needs a turn or a reservation, and suspends the connection for it.
   */
  public boolean reserveParsedRequest(Api api, int requestBytes) {
    if (api == Api.PRODUCE) {
      return false;
    }
    long heapBytes = (long) requestBytes * getExpansionFactor(api);
    if (pacing.needsTurn(api, requestBytes)) {
      connection.suspendProcessing();
      pacing.waitForTurn(api, () -> reserveAndStart(api, heapBytes));
    } else if (heapBytes > UNBUDGETED_HEAP_BYTES) {
      connection.suspendProcessing();
      reserveAndStart(api, heapBytes);
    } else {
      return false;
    }
    return true;
  }

  private void reserveAndStart(Api api, long heapBytes) {
    if (heapBytes <= UNBUDGETED_HEAP_BYTES) {
      pacing.startRequest();
    } else {
      reserveBytes(selectRequestBudget(api), heapBytes, _ -> pacing.startRequest());
    }
  }

  /**
   * Called when a Fetch or a lookup of offsets has read {@code recordBytes}, before its response.
   */
  public void recordRead(Api api, long recordBytes) {
    pacing.recordRead(api, recordBytes);
  }

  private static int getExpansionFactor(Api api) {
    return switch (api) {

      // The decoded batches, and their log entry.
      case BACKUP -> 2;
      case OFFSET_FETCH,
          OFFSET_DELETE,
          DESCRIBE_GROUPS,
          DELETE_GROUPS,
          DESCRIBE_CONFIGS,
          DESCRIBE_LOG_DIRS,
          FIND_COORDINATOR ->
          DENSE_EXPANSION_FACTOR;
      default -> EXPANSION_FACTOR;
    };
  }

  private SharedBudget selectRequestBudget(Api api) {
    SharedBudgets budgets = connection.getSharedBudgets();
    return switch (api) {
      case FETCH -> budgets.fetchRequests();
      case BACKUP,
          CREATE_TOPICS,
          DELETE_TOPICS,
          DELETE_RECORDS,
          CREATE_PARTITIONS,
          ALTER_CONFIGS,
          INCREMENTAL_ALTER_CONFIGS,
          ALTER_CLIENT_QUOTAS,
          DESCRIBE_ACLS,
          CREATE_ACLS,
          DELETE_ACLS,
          DESCRIBE_USER_SCRAM_CREDENTIALS,
          ALTER_USER_SCRAM_CREDENTIALS,
          DESCRIBE_CONFIGS ->
          budgets.catalogRequests();
      default -> budgets.otherRequests();
    };
  }

  /** Runs {@code step} on the event loop after the grant, unless the connection has closed. */
  public void reserveBytes(SharedBudget budget, long sizeBytes, Consumer<Reservation> step) {
    reservations.add(
        budget.reserveBytes(
            connection.getAccount().getIdentity(),
            sizeBytes,
            reservation ->
                connection.submitFromOtherThread(
                    () -> {
                      if (connection.isOpen()) {
                        step.accept(reservation);
                      }
                    })));
    if (reservations.getLast().isWaiting()) {
      connection.checkAbandonment();
    }
  }

  /** Returns whether an exhausted budget delays a step of the current request. */
  public boolean isWaiting() {
    return reservations.stream().anyMatch(Reservation::isWaiting);
  }

  /** Runs {@code step} once a response of about {@code sizeBytes} may be encoded. */
  public void reserveResponse(long sizeBytes, Runnable step) {
    if (sizeBytes <= UNBUDGETED_RESPONSE_BYTES || responseReservation != null) {
      step.run();
      return;
    }
    reserveBytes(
        connection.getSharedBudgets().largeResponses(),
        sizeBytes,
        reservation -> {
          responseReservation = reservation;
          connection.runInTurn(step);
        });
  }

  /** Takes over the granted {@code reservation}, which stands for the next response. */
  public void setResponseReservation(Reservation reservation) {
    responseReservation = reservation;
    reservations.add(reservation);
    releaseIfAbandoned();
  }

  /** Ends the request, and returns the reservation of its response, which the caller must end. */
  @Nullable Reservation finishRequest() {
    Reservation response = responseReservation;
    responseReservation = null;
    reservations.remove(response);
    releaseReservations();
    return response;
  }

  /**
   * Ends the current reservations once the node thread has run the tasks submitted so far. For a
   * request that then waits for other clients, and whose state has another limit meanwhile.
   */
  public void releaseAfterSubmittedTasks() {
    if (!reservations.isEmpty()) {
      List<Reservation> current = List.copyOf(reservations);
      connection.submitToNodeThread(() -> current.forEach(Reservation::release));
    }
  }

  void recordCallStart() {
    pendingCallCount++;
  }

  void recordCallEnd() {
    pendingCallCount--;
    releaseIfAbandoned();
  }

  public void close() {
    closed = true;
    pacing.close();
    releaseIfAbandoned();
  }

  private void releaseIfAbandoned() {
    if (closed && pendingCallCount == 0) {
      releaseReservations();
    }
  }

  private void releaseReservations() {
    reservations.forEach(Reservation::release);
    reservations.clear();
  }
}
