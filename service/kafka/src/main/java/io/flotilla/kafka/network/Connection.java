package io.flotilla.kafka.network;

import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.QuotaKey;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.flotilla.kafka.quota.ClientQuotas;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Requests are processed in arrival order while the limits permit; then the
 * socket is no longer read, so that backpressure reaches the client. Confined to its event loop,
 * except where a method says otherwise.
 */
public final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final long RECENT_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A check can take the 40 ms of a delayed acknowledgment, so shorter waits have none. */
  private static final long MIN_CHECKED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Channel channel;
  private final ConnectionGroup group;
  private final FrameBuffer input;
  private final ResponseQueue responses;
  private final RequestProcessor processor;
  private final ChannelSender.RecentAcknowledgment recentAcknowledgment =
      new ChannelSender.RecentAcknowledgment();
  private final Runnable serviceTask = this::service;
  private final Runnable flushAndProcessTask = this::flushAndProcess;
  private final Runnable processTask = this::processRequests;

  private final AppendAdmission appendAdmission;
  private ClientAccount account;
  private String user = ClientIdentity.ANONYMOUS;

  /** Null before the first request. */
  private @Nullable String clientId;

  /** Null on a serving loop. */
  private final @Nullable ConnectionHandover handover;

  /** Null without TLS. */
  private ChannelSender.@Nullable Access access;

  private int suspensionCount;

  /** When a Produce request last arrived or was completed. */
  private long lastProduceNanos = System.nanoTime();

  /** The earliest time at which the oldest unprocessed input can have arrived. */
  private long inputArrivalNanos = System.nanoTime();

  /** The same for the request that is being processed. */
  private long requestArrivalNanos;

  /** The time of the last response before the oldest unprocessed input, or of the acceptance. */
  private long previousResponseNanos = System.nanoTime();

  /** Whether the frame at the front has been admitted, and awaits a reservation or a check. */
  private boolean memoryRequested;

  /** Whether the frame at the front has waited for a quota, and since when. */
  private boolean throttled;

  private long throttleStartNanos;
  private boolean waitingForQuota;

  private boolean serviceScheduled;
  private boolean inputShutDown;
  private boolean closing;
  private boolean closed;

  Connection(
      Channel channel,
      ConnectionGroup group,
      RequestProcessor.Factory processorFactory,
      @Nullable RequestProcessor predecessor,
      @Nullable ConnectionHandover handover) {
    this.handover = handover;
    this.channel = channel;
    this.group = group;
    account = group.unidentifiedAccount;
    input =
        new FrameBuffer(
            channel.alloc(), account.incompleteRequestBudget, group.limits.maxRequestBytes());
    responses = new ResponseQueue(channel, account.responseBudget, this::scheduleService);
    appendAdmission = new AppendAdmission(group, input, serviceTask);
    processor = processorFactory.createProcessor(this, predecessor);
  }

  /** Reserves the next position in the response order, and charges {@code requestBytes}. */
  public void addPipelinedResponse(PipelinedResponse response, int requestBytes, int batchCount) {
    response.requestBytes = requestBytes;

    response.account = account;
    int windowBytes = requestBytes + batchCount * AppendWindow.BATCH_COST_BYTES;
    response.ticket =
        group.appendWindow.startRequest(
            windowBytes, account.windowBytes == 0, response.arrivalNanos);
    account.windowBytes += windowBytes;
    account.appendBudget.charge(requestBytes);
    responses.addPipelined(response);
    long nowNanos = response.arrivalNanos;
    group.pacingPolicy.recordRequest(nowNanos, nowNanos - lastProduceNanos);
    lastProduceNanos = nowNanos;
  }

  /** Sends the timeout frame of the added {@code response} unless it is complete in time. */
  public void setResponseTimeout(PipelinedResponse response, int timeoutMillis) {
    responses.deadlines.setTimeout(response, timeoutMillis);
  }

  /** Must be called for every added response, also after the connection has closed. */
  public void completePipelinedResponse(PipelinedResponse response) {
    response.complete = true;

    ClientAccount owner = Objects.requireNonNull(response.account);
    owner.appendBudget.release(response.requestBytes);
    AppendWindow.Ticket ticket = Objects.requireNonNull(response.ticket);
    lastProduceNanos = System.nanoTime();
    owner.windowBytes -= ticket.sizeBytes();
    group.appendWindow.finishRequest(ticket, owner.windowBytes == 0);
    if (response.hasSucceeded()) {
      group.appendWindow.recordSuccess(ticket, lastProduceNanos);
    }
    scheduleService();
    group.scheduleAppendTurns();
  }

  /** Sends {@code frame} after all earlier responses, and takes ownership of it. */
  public void sendResponse(ByteBuf frame) {
    sendResponse(frame, /* reservation= */ null);
  }

  /** Also takes {@code reservation}, which stands for the frame until it is written. */
  public void sendResponse(ByteBuf frame, SharedBudget.@Nullable Reservation reservation) {
    if (closed) {
      frame.release();
      if (reservation != null) {
        reservation.release();
      }
      return;
    }
    responses.addEncoded(frame, reservation);
    scheduleService();
  }

  public Channel getChannel() {
    return channel;
  }

  public ByteBuf allocateBuffer(int initialCapacity) {
    return channel.alloc().ioBuffer(initialCapacity);
  }

  public SharedBudgets getSharedBudgets() {
    return group.sharedBudgets;
  }

  public MemoryBudget getResponseBudget() {
    return account.responseBudget;
  }

  /** Returns the memory of a poll whose records above {@code unbudgetedBytes} are budgeted. */
  public PollMemory createPollMemory(int unbudgetedBytes) {
    return new PollMemory(
        group.sharedBudgets.fetchedRecords(),
        account.getIdentity(),
        unbudgetedBytes,
        task -> BurstQueue.submitUnlessStopped(group.nodeThread, task));
  }

  public ClientAccount getAccount() {
    return account;
  }

  /** Returns whether the current Produce request has waited too long, and must be refused. */
  public boolean isShedding() {
    return appendAdmission.isShedding();
  }

  /** Returns whether another client is connected to this event loop. */
  public boolean hasOtherClients() {
    return group.accounts.countConnectedClients() > 1;
  }

  /** Charges later requests to the authenticated {@code userName}. */
  public void setUser(String userName) {
    if (!user.equals(userName)) {
      user = userName;
      if (clientId != null && !closed) {
        group.accounts.removeConnection(account);
        openAccount(clientId);
      }
    }
  }

  private void openAccount(String id) {
    clientId = id;
    account = group.accounts.addConnection(new ClientIdentity(user, id, getRemoteHost()));
    responses.replaceBudget(account.responseBudget);
  }

  /** Processes no later request until the matching {@link #resumeProcessing}. */
  public void suspendProcessing() {
    suspensionCount++;
  }

  public void resumeProcessing() {
    suspensionCount--;
    scheduleService();
  }

  /** As {@link #resumeProcessing}, and starts the next request before it returns. */
  public void resumeAtOnce() {
    suspensionCount--;
    service();
  }

  /** Runs {@code task} as {@link #runGuarded} does, in the client's present or next turn. */
  public void runInTurn(Runnable task) {
    Runnable guardedTask =
        () -> {
          if (!closed) {
            runGuarded(task);
          }
        };
    if (account.tryUseTurn(guardedTask)) {
      guardedTask.run();
    }
  }

  /** Runs {@code task} on the node thread, after the earlier tasks of this connection. */
  public void submitToNodeThread(Runnable task) {
    ClientQuotas quotas = account.getQuotas();
    group.toNodeThread.execute(quotas.isLimitingTime() ? () -> quotas.runMeasured(task) : task);
  }

  /** Runs {@code poll} now or, on a paced node, soon and together with those of other readers. */
  public void scheduleTailPoll(Runnable poll) {
    group.tailPolls.execute(poll);
  }

  /** Called on the node thread. Runs {@code task} on the event loop; it must not throw. */
  public void submitFromNodeThread(Runnable task) {
    group.fromNodeThread.execute(task);
  }

  /** Called on any thread. Runs {@code task} on the event loop as {@link #runGuarded} does. */
  public void submitFromOtherThread(Runnable task) {
    BurstQueue.submitUnlessStopped(group.eventLoop, () -> runGuarded(task));
  }

  /** Runs {@code task}. A failure closes this connection and does not affect the others. */
  public void runGuarded(Runnable task) {
    try {
      account.runTask(task);
    } catch (RuntimeException | OutOfMemoryError e) {
      closeAfterFailure(e);
    }
  }

  public void setAccess(ChannelSender.Access principalAccess) {
    access = principalAccess;
  }

  /**
   * Returns the sender of the request for which processing is suspended.
   *
   * @param timeoutMillis of that request, or at most 0 if it has none
   */
  public RequestSender createSender(int timeoutMillis) {
    return createSender(timeoutMillis, /* needsProbe= */ true);
  }

  /**
   * As {@link #createSender(int)}, for a request that can have waited in a proxy since the previous
   * response. A conflict closes the connection, so only a client that still waits repeats it.
   */
  public RequestSender createBackdatedSender(int timeoutMillis) {
    return createSender(timeoutMillis, /* needsProbe= */ true)
        .backdateRequest(previousResponseNanos);
  }

  private ChannelSender.PendingResponse createPendingResponse(boolean needsProbe) {
    // The length of a response below 16 MiB begins with 0.
    return new ChannelSender.PendingResponse(
        (byte) 0, () -> responses.getEntryCount() == 0 && !responses.isBlocked(), needsProbe);
  }

  private ChannelSender createSender(int timeoutMillis, boolean needsProbe) {
    ChannelSender.PendingResponse response = createPendingResponse(needsProbe);
    return new ChannelSender(
            channel, response, group.stalls, group.nodeThread, requestArrivalNanos, timeoutMillis)
        .requireAccess(access)
        .limitChecksWhile(
            () ->
                group.sharedBudgets.otherRequests().hasWaiters()
                    || group.sharedBudgets.catalogRequests().hasWaiters());
  }

  /**
   * As {@link #createSender(int)}, for a request that clients send in quick succession. A recent
   * response takes the role of the probe, whose acknowledgment a client can delay by 40 ms.
   */
  public RequestSender createFrequentSender() {
    boolean hasRecentResponse =
        responses.hasFlushedSince(System.nanoTime() - RECENT_RESPONSE_NANOS);
    return createSender(/* timeoutMillis= */ 0, /* needsProbe= */ !hasRecentResponse)
        .shareAcknowledgment(recentAcknowledgment);
  }

  /** Can be called on any thread. */
  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns whether this connection only authenticates its client, for a successor. */
  public boolean isOnHandshakeLoop() {
    return handover != null;
  }

  public String getRemoteHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "";
  }

  /** Processes no later request, and closes the connection when the responses are written. */
  public void closeAfterResponses() {
    closing = true;
    suspendProcessing();
    scheduleService();
  }

  /** Closes the connection without sending the pending responses. */
  public void closeWithReason(String reason) {
    if (!closed) {
      group.logClosure(channel.remoteAddress(), reason);
      close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    group.addConnection(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (input.isEmpty()) {
      inputArrivalNanos = group.stalls.getEarliestArrivalNanos();
      previousResponseNanos = responses.getLastFlushNanos(previousResponseNanos);
    }
    input.addBytes((ByteBuf) message);
    runGuarded(processTask);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputShutDown = true;
      scheduleService();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closed = true;
    group.removeConnection(this);
    input.release();
    responses.release();
    appendAdmission.endRequest();
    if (clientId != null) {
      account.removeWaiter(serviceTask);
      group.accounts.removeConnection(account);
    }
    processor.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  /** Ends this connection, whose channel is open and deregistered. */
  ConnectionHandover.State detachFromChannel() {
    if (input.isEmpty()) {
      previousResponseNanos = responses.getLastFlushNanos(previousResponseNanos);
    }
    var state =
        new ConnectionHandover.State(
            processor, input.takeBytes(), inputArrivalNanos, previousResponseNanos);
    channel.pipeline().remove(this);
    return state;
  }

  /** Continues where the predecessor on a handshake loop has ended. */
  void attachToChannel(ConnectionHandover.State state) {
    inputArrivalNanos = state.inputArrivalNanos();
    previousResponseNanos = state.previousResponseNanos();
    input.addBytes(state.unreadBytes());
    inputShutDown = channel instanceof DuplexChannel duplex && duplex.isInputShutdown();
    channel.pipeline().addLast(this);
    service();
  }

  private void scheduleService() {
    if (!serviceScheduled && !closed) {
      serviceScheduled = true;
      group.scheduleService(this);
    }
  }

  void runScheduledService() {
    serviceScheduled = false;
    service();
  }

  private void service() {
    if (!closed) {
      runGuarded(flushAndProcessTask);
    }
  }

  private void flushAndProcess() {
    responses.flush();
    processRequests();
    // After the end of its input, a connection stays open only to finish its requests.
    if ((inputShutDown && (isIdle() || processor.isLongPolling() || isAbandoned()))
        || (closing && responses.getEntryCount() == 0 && !responses.isBlocked())) {
      close();
    }
  }

  /** Called when a request may have begun to wait, which ends it if the client has gone. */
  public void checkAbandonment() {
    if (inputShutDown) {
      scheduleService();
    }
  }

  /**
   * Returns whether only requests remain that an overload or a quota delays, and that need a
   * response.
   */
  private boolean isAbandoned() {
    return responses.getEntryCount() == 0
        && !responses.isBlocked()
        && (memoryRequested
            || processor.isWaitingForMemory()
            || (waitingForQuota && input.findApi() == Api.FETCH)
            || ((waitingForQuota || appendAdmission.isWaiting()) && isProduceAwaitingResponse()));
  }

  private boolean isProduceAwaitingResponse() {
    return input.findApi() == Api.PRODUCE && input.findProduceTimeoutMillis() > 0;
  }

  void startDrain(DuplexChannel duplexChannel) {
    new ConnectionDrain(duplexChannel, responses, () -> isIdle() && input.isEmpty())
        .pollConnection();
  }

  private boolean isIdle() {
    return !hasPendingWork() && !input.hasCompleteFrame();
  }

  /** Returns whether no request has been in progress since {@code cutoffNanos}. */
  boolean isIdleSince(long cutoffNanos) {
    return !hasPendingWork()
        && input.isEmpty()
        && inputArrivalNanos - cutoffNanos < 0
        && !responses.hasFlushedSince(cutoffNanos);
  }

  private boolean hasPendingWork() {
    return suspensionCount > 0 || responses.getEntryCount() > 0 || responses.isBlocked();
  }

  private boolean isHandoverDue() {
    return handover != null && !memoryRequested && processor.hasFinishedHandshake(input.findApi());
  }

  private void processRequests() {
    while (!closed && !isHandoverDue() && input.hasCompleteFrame() && tryAdmitFrame()) {
      requestArrivalNanos = inputArrivalNanos;
      throttled = false;
      account.recordRequest(input.findApi(), input.getFrameLength());
      processor.processRequest(input.readFrame());
      appendAdmission.endRequest();
    }
    input.discardReadFrames();
    if (handover != null && isHandoverDue() && !closed && !hasPendingWork()) {
      suspendProcessing();
      handover.moveConnection(this);
    }
    if (!closed && !inputShutDown) {
      channel.config().setAutoRead(input.isSmall() || tryAdmitInput());
    }
  }

  /** A granted request starts at once, because other connections can be waiting for its bytes. */
  private boolean tryAdmitFrame() {
    if (memoryRequested) {
      memoryRequested = suspensionCount > 0;
    } else if (tryAdmitRequest()) {
      Api api = input.findApi();
      memoryRequested =
          tryStartSenderCheck()
              || (api != null && processor.reserveMemory(api, input.getFrameLength()));
    } else {
      return false;
    }
    return !memoryRequested;
  }

  /**
   * Probes the client of a Produce request that has waited for a quota while the socket was not
   * read, because a FIN can be behind a full receive buffer. An abandoned request would use the
   * quota for which its retry waits. The request holds its bytes of the quota during the check.
   */
  private boolean tryStartSenderCheck() {
    if (!throttled
        || input.isSmall()
        || System.nanoTime() - throttleStartNanos < MIN_CHECKED_WAIT_NANOS
        || !isProduceAwaitingResponse()) {
      return false;
    }
    ClientQuotas quotas = account.getQuotas();
    int requestBytes = input.getFrameLength();
    quotas.chargeUnits(QuotaKey.PRODUCER_BYTE_RATE, requestBytes);
    suspendProcessing();
    var sender =
        new ChannelSender(
            channel,
            createPendingResponse(/* needsProbe= */ true),
            group.stalls,
            group.nodeThread,
            System.nanoTime(),
            /* timeoutMillis= */ 0);
    Runnable finishCheck =
        () -> {
          quotas.chargeUnits(QuotaKey.PRODUCER_BYTE_RATE, -requestBytes);
          // A check also fails without a proof, and a closure can cost a waiting client its
          // records.
          if (sender.findEstablishedSocket() == null) {
            close();
          } else {
            resumeAtOnce();
          }
        };
    sender.checkWaiting(_ -> submitFromOtherThread(finishCheck));
    return true;
  }

  /** After returning false, the end of the blocking condition services the connection again. */
  private boolean tryAdmitRequest() {
    if (suspensionCount > 0
        || responses.getEntryCount() >= group.limits.maxPendingRequestCount()
        || responses.getPendingBytes() >= group.limits.maxPendingBytes()
        || (responses.getUnwrittenBytes() > 0 && account.responseBudget.isExhausted())) {
      return false;
    }
    if (clientId == null) {
      openAccount(input.getClientId());
    }
    Api api = input.findApi();
    // The user is not known yet, and a client gives a handshake little time.
    waitingForQuota = api != null && !api.isHandshake() && !account.tryPassQuotas(api, serviceTask);
    if (waitingForQuota) {
      if (!throttled) {
        throttled = true;
        throttleStartNanos = System.nanoTime();
      }
      return false;
    }
    if (api != Api.PRODUCE) {
      return account.tryUseTurn(serviceTask);
    }
    if (account.appendBudget.isExhausted()) {
      account.appendBudget.addWaiter(serviceTask);
      return false;
    }
    return appendAdmission.tryAdmitRequest(account);
  }

  private boolean tryAdmitInput() {
    if (input.hasCompleteFrame() || (!input.isReserved() && !tryAdmitRequest())) {
      return false;
    }
    if (!input.tryReserveIncompleteFrame(account)) {
      input.getBudget().addWaiter(serviceTask);
      return false;
    }
    return true;
  }

  /**
   * A complete frame keeps its reservation while earlier responses are unread, so a blocked write
   * can exhaust either budget.
   */
  void closeIfStalledSince(long cutoffNanos) {
    boolean holdsRequestBudget = input.isReserved() && input.getBudget().isExhausted();
    boolean stalledSending = holdsRequestBudget && input.isStalledSince(cutoffNanos);
    boolean stalledReading =
        (holdsRequestBudget
                || account.responseBudget.isExhausted()
                || (responses.hasReservation()
                    && (group.sharedBudgets.largeResponses().hasWaiters()
                        || group
                            .sharedBudgets
                            .fetchedRecords()
                            .isExhaustedBy(account.getIdentity()))))
            && responses.isBlockedSince(cutoffNanos);
    if (stalledSending || stalledReading) {
      closeWithReason(
          "The client did not %s within stallTimeoutMillis=%d while server memory was exhausted"
              .formatted(
                  stalledSending ? "continue its request" : "read its responses",
                  group.limits.stallTimeout().toMillis()));
    }
  }

  private void closeAfterFailure(Throwable cause) {
    switch (cause) {
      case InvalidRequestException _ -> closeWithReason(String.valueOf(cause.getMessage()));
      case IOException _ -> LOGGER.debug("Lost the client {}", channel.remoteAddress(), cause);
      default -> LOGGER.error("Failed to serve the client {}", channel.remoteAddress(), cause);
    }
    close();
  }

  private void close() {
    closed = true;
    var _ = channel.close();
  }
}
