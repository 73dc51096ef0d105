package io.flotilla.node.forward;

import io.flotilla.common.log.Failover;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.log.RedirectPolicy;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Forwards the requests of this node's clients, and serves those of other nodes. A request travels
 * one hop.
 */
public final class Forwarder {
  private final ForwardingContext context;
  private final SwitchFence fence;
  private final ServerResources resources;
  private final Version3Forwarding version3;
  private final LookupForwarder lookups;
  private final PollClient polls;
  private final MigrationContext migration;
  private final ClientDrain drain;
  private final Int2ObjectMap<AppendLink> linksByNode = new Int2ObjectOpenHashMap<>();

  /** {@code processId} differs between the starts of the node. */
  public Forwarder(ForwardingContext context, long processId) {
    this.context = context;
    fence = SwitchFence.create(context.router(), context::getNanoTime);
    resources = new ServerResources(context, fence);
    version3 = new Version3Forwarding(context, resources, processId);
    lookups = new LookupForwarder(context);
    polls = new PollClient(context, ReadServer.start(context, resources));
    drain = new ClientDrain(context::getNanoTime);
    Handovers handovers =
        Handovers.create(context.router(), context::getNanoTime, drain::isLeaving);
    migration =
        new MigrationContext(
            context,
            handovers,
            Failovers.create(
                context.router(), context.getNodeId(), handovers, context::getNanoTime),
            drain,
            fence,
            resources,
            this::sendAttempt);
    AppendServer.start(context, resources);
    context
        .messenger()
        .serve(
            AppendProtocol.RESULTS, (nodeId, results, _) -> getLink(nodeId).handleResults(results));
    context.messenger().addDeadPeerListener(nodeId -> getLink(nodeId).closeSession());
  }

  /** See {@link LogService#createForwardingService}. */
  public PartitionService createService(RedirectPolicy policy) {
    return new ConnectionService(policy);
  }

  /** See {@link LogService#createMigratingService}. */
  public PartitionService createMigratingService(MigratingClient client) {
    resources.getPermits().recordConnection(context.getNanoTime());
    return new MigratingService(context, new MigratingAppender(migration, client));
  }

  /** Returns whether clients still send requests for partitions that this node has handed over. */
  public boolean hasMigratingClients() {
    return migration.handovers().hasMigratingClients();
  }

  /** See {@link LogService#addFailoverListener}. */
  public void addFailoverListener(ObjIntConsumer<Failover> listener) {
    migration.failovers().addListener(listener);
  }

  public ClientDrain getDrain() {
    return drain;
  }

  /** See {@link LogService#serveForwardedRequests}. */
  public void serveRequests(RecordParser parser) {
    resources.setParser(parser);
  }

  private void sendAttempt(int nodeId, AppendAttempt attempt) {
    if (nodeId == context.getNodeId()) {
      attempt.submitLocally(context, fence);
      return;
    }
    context.metrics().recordForwardedAppend(attempt.isMigrating());
    if (context.isUpgradePending()) {
      version3.sendAttempt(nodeId, attempt);
    } else {
      getLink(nodeId).addAttempt(attempt);
    }
  }

  private AppendLink getLink(int nodeId) {
    return linksByNode.computeIfAbsent(nodeId, _ -> new AppendLink(context, nodeId));
  }

  private final class ConnectionService implements PartitionService, AppendPipeline.Owner {
    private final RedirectPolicy policy;

    /** By partition ID. Has only the partitions with open appends. */
    private final Int2ObjectMap<AppendPipeline> pipelines = new Int2ObjectOpenHashMap<>();

    ConnectionService(RedirectPolicy policy) {
      this.policy = policy;
    }

    @Override
    public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
      drain.recordAppend();
      pipelines
          .computeIfAbsent(
              partitionId, _ -> new AppendPipeline(context, fence, this, policy, partitionId))
          .addAppend(batch, callback);
    }

    @Override
    public void getOffsets(
        int partitionId, int expectedLeaderEpoch, Consumer<LogService.Offsets> callback) {
      lookups.getOffsets(
          policy, new ReadProtocol.OffsetsRequest(partitionId, expectedLeaderEpoch), callback);
    }

    @Override
    public void findBatch(
        int partitionId,
        int expectedLeaderEpoch,
        long timestamp,
        LogService.TimestampParser parser,
        Consumer<LogService.FoundBatch> callback) {
      lookups.findBatch(
          policy,
          new ReadProtocol.SearchRequest(partitionId, expectedLeaderEpoch, timestamp),
          parser,
          callback);
    }

    @Override
    public LogReader openReader() {
      return context.isUpgradePending()
          ? context.reads().openReader()
          : new ForwardingReader(context, polls, policy);
    }

    @Override
    public void sendAttempt(int nodeId, AppendAttempt attempt) {
      Forwarder.this.sendAttempt(nodeId, attempt);
    }

    @Override
    public void removePipeline(int partitionId, AppendPipeline pipeline) {
      pipelines.remove(partitionId, pipeline);
    }
  }
}
