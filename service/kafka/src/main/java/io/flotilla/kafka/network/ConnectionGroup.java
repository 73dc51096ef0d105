package io.flotilla.kafka.network;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.kafka.quota.QuotaTable;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The connections of one event loop and what they share, confined to that loop.
 *
 * <p>The budgets are separate because they have different remedies. Pending appends complete in
 * bounded time, so every Produce request waits for them. Incomplete requests and unwritten
 * responses depend on a client, so they delay only large requests and fetches, until the stalled
 * connections are closed.
 */
public final class ConnectionGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionGroup.class);
  private static final long TICK_INTERVAL_MILLIS = 100;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final AttributeKey<Boolean> DRAIN_REQUIRED = AttributeKey.valueOf("drainRequired");

  final EventExecutor eventLoop;
  final ConnectionLimits limits;
  final LoopBudget incompleteRequestBudget;

  final LoopBudget controlFrameBudget;

  final SharedBudgets sharedBudgets;
  final LoopBudget appendBudget;
  final LoopBudget responseBudget;
  final Executor nodeThread;
  final StallDetector stalls;
  final BurstPacer.Policy pacingPolicy;
  private final BurstPacer pacer;
  final Executor tailPolls;
  final BurstQueue toNodeThread;
  final BurstQueue fromNodeThread;
  final ClientAccounts accounts;

  /** The account of the connections before their first request. */
  final ClientAccount unidentifiedAccount;

  final IdleConnectionEvictor evictor = new IdleConnectionEvictor();
  final AppendWindow appendWindow;
  final FairWaiters<ClientAccount> appendWaiters = new FairWaiters<>();

  private final Set<Connection> connections = new HashSet<>();
  private final Queue<Connection> connectionsToService = new ArrayDeque<>();
  private final Runnable serviceTask = this::serviceConnections;
  private boolean serviceScheduled;
  private boolean appendTurnsScheduled;
  private volatile LongSupplier peerRoundTripNanos = () -> 0;
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  /** The group gets one of {@code groupCount} equal shares of each budget. */
  public ConnectionGroup(
      EventExecutor eventLoop,
      Executor nodeThread,
      BurstPacer pacer,
      ConnectionLimits limits,
      SharedBudgets sharedBudgets,
      QuotaTable quotaTable,
      int groupCount) {
    this.eventLoop = eventLoop;
    this.limits = limits;
    long shareBytes = limits.budgetBytes() / groupCount;
    incompleteRequestBudget = new LoopBudget(eventLoop, shareBytes);
    controlFrameBudget = new LoopBudget(eventLoop, shareBytes / 2);
    this.sharedBudgets = sharedBudgets;
    appendBudget = new LoopBudget(eventLoop, shareBytes);
    responseBudget = new LoopBudget(eventLoop, shareBytes);
    this.nodeThread = nodeThread;
    stalls = StallDetector.start(eventLoop);
    this.pacer = pacer;
    pacingPolicy = pacer.policy;
    tailPolls = pacer.createTailPollExecutor(eventLoop);
    toNodeThread = pacer.createQueue(eventLoop);
    fromNodeThread = new BurstQueue(nodeThread, eventLoop);
    accounts = new ClientAccounts(this, quotaTable);
    unidentifiedAccount = new ClientAccount(new ClientIdentity("", "", ""), this);
    appendWindow = new AppendWindow(limits.minAppendWindowBytes(), System.nanoTime());
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::runTick, TICK_INTERVAL_MILLIS, TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Makes {@link #drainConnections} include {@code connection}. */
  public static void requireDrain(Connection connection) {
    connection.getChannel().attr(DRAIN_REQUIRED).set(true);
  }

  /** Drains the connections that require it, and adds them to {@code drainedChannels}. */
  public Future<?> drainConnections(ChannelGroup drainedChannels) {
    return eventLoop.submit(
        () -> {
          for (Connection connection : List.copyOf(connections)) {
            if (connection.getChannel() instanceof DuplexChannel channel
                && channel.hasAttr(DRAIN_REQUIRED)) {
              drainedChannels.add(channel);
              connection.startDrain(channel);
            }
          }
        });
  }

  /** Can be called on any thread. The future never completes once the event loop has stopped. */
  public CompletableFuture<List<ClientUsage>> listUsage() {
    return CompletableFuture.supplyAsync(
        accounts::listUsage, task -> BurstQueue.submitUnlessStopped(eventLoop, task));
  }

  /** Gives the room in the append window to the waiting connections, after the current burst. */
  void scheduleAppendTurns() {
    if (!appendWaiters.isEmpty() && !appendTurnsScheduled) {
      appendTurnsScheduled = true;
      BurstQueue.submitUnlessStopped(eventLoop, this::runAppendTurns);
    }
  }

  /** Callable from any thread. {@code roundTripNanos} is called on the event loop. */
  public void setPeerRoundTripSource(LongSupplier roundTripNanos) {
    peerRoundTripNanos = roundTripNanos;
  }

  private void runAppendTurns() {
    appendTurnsScheduled = false;
    appendWaiters.runWaiters(appendWindow::tryStartTurn, _ -> true);
  }

  private void runTick() {
    accounts.runTick();
    appendWindow.setSyncLatency(pacer.getSyncLatencyNanos());
    appendWindow.setRoundTrip(peerRoundTripNanos.getAsLong());
    appendWindow.checkProgress(System.nanoTime());
    scheduleAppendTurns();
    closeStalledConnections();
    evictor.evictConnections(connections);
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  /** Services {@code connection} after the current burst, so that it is flushed once per burst. */
  void scheduleService(Connection connection) {
    connectionsToService.add(connection);
    if (!serviceScheduled) {
      serviceScheduled = true;
      BurstQueue.submitUnlessStopped(eventLoop, serviceTask);
    }
  }

  private void serviceConnections() {
    serviceScheduled = false;
    // Connections that are added meanwhile wait for another task, so that I/O is not starved.
    for (int remainingCount = connectionsToService.size(); remainingCount > 0; remainingCount--) {
      connectionsToService.remove().runScheduledService();
    }
  }

  private void closeStalledConnections() {
    if (incompleteRequestBudget.isContended()
        || controlFrameBudget.isContended()
        || responseBudget.isContended()
        || sharedBudgets.largeResponses().hasWaiters()
        || sharedBudgets.fetchedRecords().isExhausted()) {
      long cutoffNanos = System.nanoTime() - limits.stallTimeout().toNanos();
      for (Connection connection : List.copyOf(connections)) {
        connection.closeIfStalledSince(cutoffNanos);
      }
    }
  }

  /** Warns at a limited rate, because clients decide how often this happens. */
  void logClosure(Object clientAddress, String reason) {
    long nowNanos = System.nanoTime();
    Level level = Level.DEBUG;
    if (nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = nowNanos;
      level = Level.WARN;
    }
    LOGGER.atLevel(level).log("Closing the Kafka connection from {}: {}", clientAddress, reason);
  }
}
