package io.flotilla.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer. Its acknowledged appends to one partition are stored once each, in the
 * order of the calls. The public methods are thread-safe; all other state belongs to one event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in callbacks.
public final class Producer implements AutoCloseable {
  /** The largest value whose batch stays within Kafka's default limit of 1 MiB. */
  public static final int MAX_VALUE_BYTES = (1 << 20) - 128;

  final EventLoop eventLoop;
  final MetadataCache metadata;
  final ConnectionPool connections;
  final boolean followsLeaderHints;
  final ProducerRoutes routes;
  final StallMonitor stallMonitor;
  final long operationTimeoutNanos;
  private final ClusterOperations operations;
  private final Semaphore bufferBytes;
  private final int maxBufferedBytes;
  private final Consumer<Producer> closeListener;
  private final Queue<PendingAppend> submittedAppends = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable drainTask = this::drainSubmittedAppends;

  /** Only partitions with unfinished appends have a queue; the others have an idle position. */
  private final Int2ObjectOpenHashMap<PartitionQueue> queues = new Int2ObjectOpenHashMap<>(4);

  private final Int2LongOpenHashMap idlePositions = new Int2LongOpenHashMap(4);
  private final List<PartitionQueue> drainedQueues = new ArrayList<>();
  private @Nullable CompletableFuture<Long> producerIdRequest;
  private long producerId = -1;
  private volatile boolean closed;

  Producer(
      EventLoop eventLoop,
      ClientOptions options,
      boolean followsLeaderHints,
      boolean sharesRoutes,
      MetadataCache metadata,
      ClusterOperations operations,
      Semaphore bufferBytes,
      StallMonitor stallMonitor,
      Consumer<Producer> closeListener) {
    this.eventLoop = eventLoop;
    this.metadata = metadata;
    this.followsLeaderHints = followsLeaderHints;
    this.routes = new ProducerRoutes(metadata, sharesRoutes);
    this.connections = new ConnectionPool(eventLoop, options.requestTimeout(), metadata);
    this.operationTimeoutNanos = options.operationTimeout().toNanos();
    this.stallMonitor = stallMonitor;
    this.operations = operations;
    this.bufferBytes = bufferBytes;
    this.maxBufferedBytes = options.maxBufferedBytes();
    this.closeListener = closeListener;
  }

  /** Like {@link #append(Partition, byte[], Consumer)}. The future never fails. */
  public CompletableFuture<AppendResult> append(Partition partition, byte[] value) {
    var result = new CompletableFuture<AppendResult>();
    append(partition, value, result::complete);
    return result;
  }

  /**
   * Sends {@code value}, which must not be modified afterwards, and calls {@code callback} once.
   * While the client's buffer is full, the call blocks; on an event loop it is refused instead.
   */
  public void append(Partition partition, byte[] value, Consumer<AppendResult> callback) {
    if (value.length > MAX_VALUE_BYTES) {
      callback.accept(
          new AppendResult.Refused(
              "The record has %d bytes; the limit is %d".formatted(value.length, MAX_VALUE_BYTES)));
      return;
    }
    int memoryBytes = PendingAppend.computeMemoryBytes(value);
    if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
      bufferBytes.acquireUninterruptibly(memoryBytes);
    } else if (!bufferBytes.tryAcquire(memoryBytes)) {
      callback.accept(new AppendResult.Refused("Unfinished appends exceed maxBufferedBytes"));
      return;
    }
    submittedAppends.add(
        new PendingAppend(
            partition, value, callback, System.nanoTime() + operationTimeoutNanos, bufferBytes));
    if (closed) {
      refuseSubmittedAppends();
    } else if (drainScheduled.compareAndSet(false, true)) {
      eventLoop.execute(drainTask);
    }
  }

  /**
   * Obtains the producer ID and connects to the leaders of {@code partitions} ahead of the first
   * append. The result is the number of connections that were established.
   */
  public CompletableFuture<Integer> openConnections(List<Partition> partitions) {
    return CompletableFuture.supplyAsync(this::requestProducerId, eventLoop)
        .thenCompose(Function.identity())
        .thenComposeAsync(_ -> connectToLeaders(partitions), eventLoop);
  }

  /** Returns the thread of the callbacks. An append from there saves a handoff. */
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  /** Returns whether less than an eighth of the client's buffer is free. */
  public boolean isBufferNearlyFull() {
    return bufferBytes.availablePermits() < maxBufferedBytes / 8;
  }

  /** Ends unfinished appends as refused or unknown, without waiting for responses. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    closeListener.accept(this);
    eventLoop.execute(
        () -> {
          failAllAppends(FlotillaClient.CLOSED_REASON);
          refuseSubmittedAppends();
          connections.close();
        });
  }

  /** Returns -1 until the ID is allocated. */
  long getProducerId() {
    return producerId;
  }

  void removeIdleQueue(Partition partition, long position) {
    queues.remove(partition.id);
    idlePositions.put(partition.id, position);
  }

  private CompletableFuture<Integer> connectToLeaders(List<Partition> partitions) {
    CompletableFuture<Integer> connectedCount = CompletableFuture.completedFuture(0);
    Set<Broker> leaders = new HashSet<>();
    for (Partition partition : partitions) {
      Partition.Route route = routes.getRoute(partition);
      Connection connection =
          route != null && leaders.add(route.leader())
              ? connections.getConnection(route.leader())
              : null;
      if (connection != null) {
        connectedCount =
            connectedCount.thenCombine(
                connection.getConnectFuture(), (count, connected) -> connected ? count + 1 : count);
      }
    }
    return connectedCount;
  }

  private CompletableFuture<Long> requestProducerId() {
    if (producerIdRequest == null) {
      producerIdRequest =
          operations
              .allocateProducerId()
              .thenApply(InitProducerIdResponseData::producerId)
              .whenCompleteAsync(
                  (id, failure) -> {
                    if (failure == null) {
                      producerId = id;
                      List.copyOf(queues.values()).forEach(PartitionQueue::sendBatches);
                    } else {
                      producerIdRequest = null;
                      failAllAppends(
                          String.valueOf(
                              Objects.requireNonNullElse(failure.getCause(), failure)
                                  .getMessage()));
                    }
                  },
                  eventLoop);
    }
    return producerIdRequest;
  }

  /** Queues everything before it sends, so that a burst to one partition becomes one batch. */
  private void drainSubmittedAppends() {
    drainScheduled.set(false);
    if (closed) {
      refuseSubmittedAppends();
      return;
    }
    for (PendingAppend append; (append = submittedAppends.poll()) != null; ) {
      Partition partition = append.partition();
      PartitionQueue queue = queues.get(partition.id);
      if (queue == null) {
        queue = new PartitionQueue(this, partition, idlePositions.get(partition.id));
        queues.put(partition.id, queue);
      }
      if (queue.addAppend(append)) {
        drainedQueues.add(queue);
      }
    }
    if (producerId < 0) {
      requestProducerId();
    } else {
      drainedQueues.forEach(PartitionQueue::sendBatches);
    }
    drainedQueues.clear();
  }

  private void failAllAppends(String reason) {
    List.copyOf(queues.values()).forEach(queue -> queue.failAllAppends(reason));
  }

  private void refuseSubmittedAppends() {
    for (PendingAppend append; (append = submittedAppends.poll()) != null; ) {
      append.complete(new AppendResult.Refused(FlotillaClient.CLOSED_REASON));
    }
  }
}
