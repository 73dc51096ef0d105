package io.flotilla.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A Kafka-protocol client that shares its event loops and its metadata among any number of
 * producers. Thread-safe. Futures fail with {@link ClientException}. Futures and append callbacks
 * complete on the client's threads, which must not be blocked.
 */
public final class FlotillaClient implements AutoCloseable {
  static final String CLOSED_REASON = "The client, producer or reader was closed";

  /** A handshake costs as much CPU as about 50 appends, and all producers can need one at once. */
  private static final int HANDSHAKE_THREADS_PER_LOOP = 2;

  private final ClientOptions options;
  private final EventLoopGroup producerLoops;
  private final EventLoopGroup controlLoop;
  private final MetadataCache metadata;
  private final OperationRunner runner;
  private final ClusterOperations operations;
  private final OffsetRequestBatcher startOffsetRequests;
  private final OffsetRequestBatcher endOffsetRequests;
  private final ConnectionPool readConnections;
  private final Semaphore bufferBytes;
  private final StallMonitor stallMonitor = new StallMonitor();
  private final Set<Producer> producers = ConcurrentHashMap.newKeySet();
  private final Set<Reader> readers = ConcurrentHashMap.newKeySet();

  /** Creates a client with the default options. {@code bootstrapServers} is HOST:PORT[,...]. */
  public FlotillaClient(String bootstrapServers) {
    this(ClientOptions.createDefault(bootstrapServers));
  }

  /** Connects on first use. Throws {@link IllegalArgumentException} for a bad address or file. */
  public FlotillaClient(ClientOptions options) {
    List<Broker> bootstrapBrokers = Broker.parseBootstrapServers(options.bootstrapServers());
    ChannelSecurity security =
        ChannelSecurity.create(
            options.credentials(), HANDSHAKE_THREADS_PER_LOOP * options.threadCount());
    this.options = options;
    producerLoops = createEventLoops("flotilla-producer", options.threadCount());
    controlLoop = createEventLoops("flotilla-control", 1);
    EventLoop eventLoop = controlLoop.next();
    metadata = new MetadataCache(eventLoop, bootstrapBrokers, options.requestTimeout(), security);
    runner = new OperationRunner(eventLoop, options.operationTimeout());
    operations =
        new ClusterOperations(
            metadata, runner, new ConnectionPool(eventLoop, options.requestTimeout(), metadata));
    var offsetConnections = new ConnectionPool(eventLoop, options.requestTimeout(), metadata);
    startOffsetRequests =
        new OffsetRequestBatcher(
            metadata, offsetConnections, OffsetRequestBatcher.EARLIEST_TIMESTAMP);
    endOffsetRequests =
        new OffsetRequestBatcher(
            metadata, offsetConnections, OffsetRequestBatcher.LATEST_TIMESTAMP);
    readConnections = new ConnectionPool(eventLoop, options.requestTimeout(), metadata);
    bufferBytes = new Semaphore(options.maxBufferedBytes());
  }

  /**
   * Creates those of {@code topics} that do not exist, with the cluster's default replication
   * factor, and returns the same result as {@link #listPartitions}.
   */
  public CompletableFuture<List<Partition>> createTopics(List<String> topics, int partitionCount) {
    return operations.createTopics(List.copyOf(topics), partitionCount);
  }

  /** Returns the partitions of {@code topics}, by topic and then by index. */
  public CompletableFuture<List<Partition>> listPartitions(List<String> topics) {
    return operations.listPartitions(List.copyOf(topics));
  }

  public StallMonitor getStallMonitor() {
    return stallMonitor;
  }

  /** Returns the number of nodes in the latest metadata. */
  public int getNodeCount() {
    return metadata.getBrokerCount();
  }

  /** Returns exclusive end offsets that cover every append acknowledged before this call. */
  public CompletableFuture<long[]> fetchEndOffsets(List<Partition> partitions) {
    return fetchOffsets(partitions, endOffsetRequests);
  }

  /** Returns the first offsets that retention has not deleted. */
  public CompletableFuture<long[]> fetchStartOffsets(List<Partition> partitions) {
    return fetchOffsets(partitions, startOffsetRequests);
  }

  /** Creates an idempotent producer with its own producer ID and its own connections. */
  public Producer createProducer() {
    return createProducer(/* followsLeaderHints= */ true);
  }

  /**
   * Without {@code followsLeaderHints}, the producer learns of a new leader only from a Metadata
   * request, as older Kafka clients do. That is slower, and meant for tests of servers.
   */
  public Producer createProducer(boolean followsLeaderHints) {
    return createProducer(followsLeaderHints, /* sharesRoutes= */ true);
  }

  private Producer createProducer(boolean followsLeaderHints, boolean sharesRoutes) {
    var producer =
        new Producer(
            producerLoops.next(),
            options,
            followsLeaderHints,
            sharesRoutes,
            metadata,
            operations,
            bufferBytes,
            stallMonitor,
            producers::remove);
    producers.add(producer);
    return producer;
  }

  /**
   * Creates a producer that keeps its routes until one of its own requests fails, as if it ran in a
   * process of its own. That is meant for load generators.
   */
  public Producer createIndependentProducer() {
    return createProducer(/* followsLeaderHints= */ true, /* sharesRoutes= */ false);
  }

  /**
   * Reads up to 1 MiB of records from {@code offset}, in one round trip. The read is linearizable:
   * the page's end offset covers every append that any client had acknowledged before this call. It
   * fails if {@code offset} is below the start offset or above the end offset.
   */
  public CompletableFuture<RecordPage> read(Partition partition, long offset) {
    var range = new ReadRange(partition, offset, ReadRange.UNBOUNDED);
    return runner.runOperation(new PageRead(metadata, readConnections, range)::runAttempt);
  }

  /** Reads {@code ranges}, at most one per partition, on a new thread with its own connections. */
  public Reader startReader(List<ReadRange> ranges, RecordListener listener) {
    return openReader(ranges, RecordSink.createForValues(listener));
  }

  /** As {@link #startReader}, with a copy of each record's key, value, headers and timestamp. */
  public Reader startRecordReader(List<ReadRange> ranges, Consumer<StoredRecord> listener) {
    return openReader(ranges, RecordSink.createForRecords(listener));
  }

  private Reader openReader(List<ReadRange> ranges, RecordSink sink) {
    var reader = new Reader(options, metadata, ranges, sink, readers::remove);
    readers.add(reader);
    reader.start();
    return reader;
  }

  /** Ends all unfinished work without waiting for responses. Must not be called from a callback. */
  @Override
  public void close() {
    readers.forEach(Reader::close);
    producers.forEach(Producer::close);
    runner.close();
    metadata.stopHandshakes();
    shutDownEventLoops(controlLoop);
    shutDownEventLoops(producerLoops);
  }

  private CompletableFuture<long[]> fetchOffsets(
      List<Partition> partitions, OffsetRequestBatcher batcher) {
    return runner.runOperation(new OffsetLookup(metadata, batcher, partitions)::runAttempt);
  }

  static EventLoopGroup createEventLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, /* daemon= */ true),
        EpollIoHandler.newFactory());
  }

  static void shutDownEventLoops(EventLoopGroup group) {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
