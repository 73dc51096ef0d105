package io.flotilla.common.messaging;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.Transport;
import io.flotilla.schema.FormatVersion;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and dispatches peer messages on the node thread. Requests can be lost, delayed or
 * duplicated, so every handler must be idempotent. Messages to the local node skip the network.
 *
 * <p>A frame starts with: cluster ID (8 bytes), sender node ID (4), recipient node ID (4), endpoint
 * (4) and call ID (8; 0 for a one-way message, negated in a response). Its content is encoded in
 * the cluster's format version, so a node learns that version before it handles anything that needs
 * it.
 */
public final class Messenger implements Transport.Listener {
  /** The cluster ID of a node that has not joined a cluster. */
  public static final long NO_CLUSTER = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(Messenger.class);
  private static final int HEADER_BYTES = 28;
  private static final int ENDPOINT_POSITION = 16;
  private static final int ANY_NODE = 0;
  private static final int MAX_LOGGED_ADDRESS_COUNT = 1000;
  private static final long OVERSIZE_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Serves one endpoint. */
  public interface Handler<Q, R> {
    /** Calls {@code responder} at most once, now or later. It ignores one-way messages. */
    void handleRequest(int senderNodeId, Q request, Consumer<R> responder);
  }

  /** Receives the outcome of a call, exactly once and never before the call returns. */
  public interface Callback<R> {
    /**
     * {@code response} is null after a timeout, a refused connection or a failure of the {@link
     * FrameSplitter}: the outcome is unknown.
     */
    void handleResponse(@Nullable R response);
  }

  /** The result of {@link #createResponseEncoder}. It can be sent once. */
  @SuppressWarnings("UnusedTypeParameter") // It ties the response to its endpoint.
  public static final class EncodedResponse<R> {
    private final byte[] frame;

    private EncodedResponse(byte[] frame) {
      this.frame = frame;
    }
  }

  private record Service<Q, R>(
      Endpoint<Q, ?> endpoint,
      Handler<Q, R> handler,
      Function<R, byte[]> frameEncoder,
      boolean discovery) {}

  private record PendingCall<R>(
      String address, Endpoint<?, R> endpoint, Callback<R> callback, Scheduler.Timer timer) {}

  private final int localNodeId;
  private final String localAddress;
  private final Scheduler scheduler;
  private final Transport transport;
  private final FrameSplitter splitter;
  private final Int2ObjectMap<Service<?, ?>> services = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<String> addresses = new Int2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<PendingCall<?>> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
  private final Int2LongMap lastResponseNanos = new Int2LongOpenHashMap();
  private final Int2LongMap lastCallNanos = new Int2LongOpenHashMap();
  private final List<IntConsumer> deadPeerListeners = new ArrayList<>();
  private final List<IntConsumer> formatVersionListeners = new ArrayList<>();
  private final Set<String> outdatedAddresses = new HashSet<>();
  private final Set<String> oversizedEndpointNames = new HashSet<>();
  private final Set<String> anyVersionEndpointNames = new HashSet<>();
  private Predicate<String> addressFilter = _ -> true;
  private long clusterId = NO_CLUSTER;
  private int formatVersion = FormatVersion.MIN_RUNNING;
  private long nextCallId;

  private Messenger(int localNodeId, String localAddress, NodeRuntime runtime) {
    this.localNodeId = localNodeId;
    this.localAddress = localAddress;
    this.scheduler = runtime.getScheduler();
    this.transport = runtime.getTransport();
    this.splitter = new FrameSplitter(this, scheduler);
    // Random, so that a response to a call of an earlier process matches no call of this one.
    this.nextCallId = runtime.getRandom().nextLong(1, 1L << 62);
    addresses.put(localNodeId, localAddress);
  }

  /** Creates a messenger and makes it the listener of the transport of {@code runtime}. */
  public static Messenger create(int localNodeId, String localAddress, NodeRuntime runtime) {
    Messenger messenger = new Messenger(localNodeId, localAddress, runtime);
    messenger.serveDiscovery(
        FrameSplitter.PART,
        (_, part, responder) -> responder.accept(messenger.splitter.receivePart(part)));
    runtime.getTransport().setListener(messenger);
    return messenger;
  }

  public int getLocalNodeId() {
    return localNodeId;
  }

  public long getClusterId() {
    return clusterId;
  }

  public void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /**
   * Returns the format version that every node of the cluster reads. It only rises. A state machine
   * must not use it while it applies an entry, because nodes learn it at different times.
   */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Ignores a {@code version} that is not higher, or that this release does not support. */
  public void raiseFormatVersion(int version) {
    if (version > formatVersion && version <= FormatVersion.LATEST) {
      formatVersion = version;
      formatVersionListeners.forEach(listener -> listener.accept(version));
    }
  }

  public void addFormatVersionListener(IntConsumer listener) {
    formatVersionListeners.add(listener);
  }

  /** Sets the peer address of {@code nodeId}. An unknown one is also learned from its messages. */
  public void setAddress(int nodeId, String address) {
    if (nodeId != localNodeId) {
      addresses.put(nodeId, address);
    }
  }

  /**
   * Treats an address that {@code filter} rejects as unknown, and a sender at that address as a
   * node of another cluster. {@link #callAddress} is not affected.
   */
  public void setAddressFilter(Predicate<String> filter) {
    addressFilter = filter;
  }

  /** Registers a listener for the IDs of nodes whose process has stopped listening. */
  public void addDeadPeerListener(IntConsumer listener) {
    deadPeerListeners.add(listener);
  }

  /** Serves {@code endpoint} for nodes of the local cluster. */
  public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    register(createService(endpoint, handler, /* discovery= */ false));
  }

  /** Also delivers the requests of {@code endpoint} from nodes below the minimum format version. */
  public void acceptEarlierFormats(Endpoint<?, ?> endpoint) {
    anyVersionEndpointNames.add(endpoint.name());
  }

  /** Serves {@code endpoint} for any sender, whatever its cluster ID. */
  public <Q, R> void serveDiscovery(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    register(createService(endpoint, handler, /* discovery= */ true));
  }

  /** Like {@link #serve}, for a handler that encodes its large responses on another thread. */
  public <Q, R> void serveEncoded(Endpoint<Q, R> endpoint, Handler<Q, EncodedResponse<R>> handler) {
    register(new Service<>(endpoint, handler, response -> response.frame, /* discovery= */ false));
  }

  /** Returns a function for any thread, which encodes in the present format version. */
  public <R> Function<R, EncodedResponse<R>> createResponseEncoder(Endpoint<?, R> endpoint) {
    int version = formatVersion;
    return response ->
        new EncodedResponse<>(endpoint.responseCodec().encode(response, HEADER_BYTES, version));
  }

  /** Returns the endpoint that this node serves under {@code name}, or null. */
  public @Nullable Endpoint<?, ?> findEndpoint(String name) {
    Service<?, ?> service = services.get(name.hashCode());
    return service == null ? null : service.endpoint;
  }

  /**
   * Returns whether no response of {@code nodeId} has arrived in the last {@code durationNanos}.
   */
  public boolean isSilentFor(int nodeId, long durationNanos) {
    return !lastResponseNanos.containsKey(nodeId)
        || scheduler.getNanoTime() - lastResponseNanos.get(nodeId) >= durationNanos;
  }

  /** Returns the IDs of the nodes whose calls have arrived in the last {@code durationNanos}. */
  public List<Integer> listCallerIds(long durationNanos) {
    long nowNanos = scheduler.getNanoTime();
    return lastCallNanos.int2LongEntrySet().stream()
        .filter(entry -> nowNanos - entry.getLongValue() < durationNanos)
        .map(Int2LongMap.Entry::getIntKey)
        .sorted()
        .toList();
  }

  /** Sends a one-way message, or drops it if the address of {@code nodeId} is unknown. */
  public <Q> void send(int nodeId, Endpoint<Q, ?> endpoint, Q message) {
    String address = addresses.get(nodeId);
    if (address != null && addressFilter.test(address)) {
      sendFrame(address, nodeId, endpoint, 0, encodeRequest(endpoint, message));
    }
  }

  /** See {@link Transport#awaitSent}. */
  public void awaitSent(int nodeId, Lane lane, Runnable callback) {
    String address = addresses.get(nodeId);
    if (address == null) {
      callback.run();
    } else {
      transport.awaitSent(address, lane, callback);
    }
  }

  public <Q, R> void call(
      int nodeId, Endpoint<Q, R> endpoint, Q request, long timeoutNanos, Callback<R> callback) {
    String address = addresses.get(nodeId);
    if (address == null || !addressFilter.test(address)) {
      scheduler.schedule(timeoutNanos, () -> callback.handleResponse(null));
    } else {
      startCall(address, nodeId, endpoint, request, timeoutNanos, callback);
    }
  }

  /**
   * Calls each of the distinct {@code nodeIds}, and passes the responses by node ID when the last
   * call has ended, or at once if there is none. A node that did not respond is absent.
   */
  public <Q, R> void callAll(
      List<Integer> nodeIds,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutNanos,
      Consumer<Map<Integer, R>> callback) {
    Map<Integer, R> responses = new TreeMap<>();
    Set<Integer> pendingIds = new HashSet<>(nodeIds);
    if (pendingIds.isEmpty()) {
      callback.accept(responses);
    }
    for (int nodeId : nodeIds) {
      call(
          nodeId,
          endpoint,
          request,
          timeoutNanos,
          response -> {
            if (response != null) {
              responses.put(nodeId, response);
            }
            if (pendingIds.remove(nodeId) && pendingIds.isEmpty()) {
              callback.accept(responses);
            }
          });
    }
  }

  /** Calls whichever node listens on {@code address}. */
  public <Q, R> void callAddress(
      String address, Endpoint<Q, R> endpoint, Q request, long timeoutNanos, Callback<R> callback) {
    startCall(address, ANY_NODE, endpoint, request, timeoutNanos, callback);
  }

  @Override
  public void handleFrame(String senderAddress, byte[] frame) {
    if (frame.length < HEADER_BYTES) {
      LOGGER.warn("Dropped a short frame: sender={} frameBytes={}", senderAddress, frame.length);
      return;
    }
    ByteBuffer source = ByteBuffer.wrap(frame);
    long senderClusterId = source.getLong();
    boolean sameCluster =
        senderClusterId == clusterId
            && clusterId != NO_CLUSTER
            && addressFilter.test(senderAddress);
    int senderNodeId = source.getInt();
    int recipientNodeId = source.getInt();
    Service<?, ?> service = services.get(source.getInt());
    long callId = source.getLong();
    if (recipientNodeId != localNodeId && recipientNodeId != ANY_NODE) {
      return;
    }
    if (senderClusterId != NO_CLUSTER
        && Codec.peekVersion(source) < FormatVersion.MIN_RUNNING
        && !acceptsAnyVersion(service, callId)) {
      logOutdatedPeer(senderAddress, Codec.peekVersion(source));
      return;
    }
    if (sameCluster) {
      addresses.putIfAbsent(senderNodeId, senderAddress);
      if (callId < 0) {
        lastResponseNanos.put(senderNodeId, scheduler.getNanoTime());
      } else if (callId > 0) {
        lastCallNanos.put(senderNodeId, scheduler.getNanoTime());
      }
      raiseFormatVersion(Codec.peekVersion(source));
    }
    if (callId < 0) {
      PendingCall<?> call = pendingCalls.remove(-callId);
      if (call != null) {
        completeCall(call, source);
      }
    } else if (service != null && (sameCluster || service.discovery)) {
      dispatchRequest(service, senderAddress, senderNodeId, callId, source);
    }
  }

  @Override
  public void handleConnectionRefused(String address) {
    for (long callId : pendingCalls.keySet().toLongArray()) {
      PendingCall<?> call = pendingCalls.get(callId);
      if (call != null && call.address.equals(address)) {
        failCall(callId);
      }
    }
    for (int nodeId : addresses.keySet().toIntArray()) {
      if (address.equals(addresses.get(nodeId))) {
        deadPeerListeners.forEach(listener -> listener.accept(nodeId));
      }
    }
  }

  @Override
  public @Nullable Lane findLane(byte[] frame) {
    Service<?, ?> service =
        frame.length < HEADER_BYTES
            ? null
            : services.get(ByteBuffer.wrap(frame).getInt(ENDPOINT_POSITION));
    return service == null ? null : service.endpoint.lane();
  }

  /** Returns whether {@code header} is that of a member's request, or of an awaited response. */
  boolean expectsFrame(ByteBuffer header) {
    if (header.remaining() < HEADER_BYTES) {
      return false;
    }
    long callId = header.getLong(header.position() + ENDPOINT_POSITION + Integer.BYTES);
    return callId < 0
        ? pendingCalls.containsKey(-callId)
        : clusterId != NO_CLUSTER && header.getLong(header.position()) == clusterId;
  }

  private <Q, R> Service<Q, R> createService(
      Endpoint<Q, R> endpoint, Handler<Q, R> handler, boolean discovery) {
    return new Service<>(
        endpoint,
        handler,
        response -> endpoint.responseCodec().encode(response, HEADER_BYTES, formatVersion),
        discovery);
  }

  private boolean acceptsAnyVersion(@Nullable Service<?, ?> service, long callId) {
    if (callId < 0) {
      PendingCall<?> call = pendingCalls.get(-callId);
      return call != null && call.endpoint.unversioned();
    }
    return service == null
        || service.discovery
        || service.endpoint.unversioned()
        || anyVersionEndpointNames.contains(service.endpoint.name());
  }

  private void logOutdatedPeer(String address, int peerFormatVersion) {
    if (outdatedAddresses.size() < MAX_LOGGED_ADDRESS_COUNT && outdatedAddresses.add(address)) {
      LOGGER.error(
          "Ignoring the node at {}, which runs at format version {}, below this release's minimum of {}. Stop all such nodes, and then start them with this release.",
          address,
          peerFormatVersion,
          FormatVersion.MIN_RUNNING);
    }
  }

  private void register(Service<?, ?> service) {
    if (services.put(service.endpoint.name().hashCode(), service) != null) {
      throw new InvariantViolationError("Duplicate endpoint: name=" + service.endpoint.name());
    }
  }

  private <Q, R> void startCall(
      String address,
      int nodeId,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutNanos,
      Callback<R> callback) {
    long callId = nextCallId++;
    Scheduler.Timer timer = scheduler.schedule(timeoutNanos, () -> failCall(callId));
    pendingCalls.put(callId, new PendingCall<>(address, endpoint, callback, timer));
    sendFrame(address, nodeId, endpoint, callId, encodeRequest(endpoint, request));
  }

  private <Q> byte[] encodeRequest(Endpoint<Q, ?> endpoint, Q request) {
    int minVersion =
        endpoint.unversioned() || clusterId == NO_CLUSTER ? FormatVersion.FIRST : formatVersion;
    return endpoint.requestCodec().encode(request, HEADER_BYTES, minVersion);
  }

  private void failCall(long callId) {
    PendingCall<?> call = pendingCalls.remove(callId);
    if (call != null) {
      call.timer.cancel();
      call.callback.handleResponse(null);
    }
  }

  private static <R> void completeCall(PendingCall<R> call, ByteBuffer source) {
    call.timer.cancel();
    call.callback.handleResponse(decodeOrLog(call.endpoint.responseCodec(), call.address, source));
  }

  private <Q, R> void dispatchRequest(
      Service<Q, R> service, String address, int senderNodeId, long callId, ByteBuffer source) {
    Endpoint<Q, ?> endpoint = service.endpoint;
    Q request = decodeOrLog(endpoint.requestCodec(), address, source);
    if (request == null) {
      return;
    }
    service.handler.handleRequest(
        senderNodeId,
        request,
        response -> {
          if (callId != 0) {
            byte[] frame = service.frameEncoder.apply(response);
            sendFrame(address, senderNodeId, endpoint, -callId, frame);
          }
        });
  }

  private static <T> @Nullable T decodeOrLog(Codec<T> codec, String address, ByteBuffer source) {
    try {
      return codec.decode(source);
    } catch (MalformedDataException e) {
      LOGGER.warn("Dropped a malformed frame: sender={} cause={}", address, e.getMessage());
      return null;
    }
  }

  private void sendFrame(
      String address, int nodeId, Endpoint<?, ?> endpoint, long callId, byte[] frame) {
    ByteBuffer header = ByteBuffer.wrap(frame);
    header.putLong(clusterId).putInt(localNodeId).putInt(nodeId);
    header.putInt(endpoint.name().hashCode()).putLong(callId);
    if (clusterId != NO_CLUSTER && Codec.peekVersion(header) > formatVersion) {
      // The recipient would take the frame's version for the cluster's, which ends any rollback.
      LOGGER.error(
          "Dropped a frame above the cluster's format version: endpoint={} formatVersion={}",
          endpoint.name(),
          formatVersion);
    } else if (address.equals(localAddress)) {
      scheduler.execute(() -> handleFrame(localAddress, frame));
    } else if (frame.length <= Transport.MAX_FRAME_BYTES) {
      transport.send(address, endpoint.lane(), frame);
    } else if (callId == 0) {
      refuseFrame(address, endpoint, callId, frame);
    } else {
      splitter.sendFrame(
          address,
          new FrameSplitter.FrameId(localAddress, callId),
          frame,
          () -> refuseFrame(address, endpoint, callId, frame));
    }
  }

  /** Drops an oversized {@code frame} that cannot be sent in parts, and fails its call. */
  private void refuseFrame(String address, Endpoint<?, ?> endpoint, long callId, byte[] frame) {
    if (oversizedEndpointNames.add(endpoint.name())) {
      LOGGER.error(
          "Dropped a frame above the size limit, which could not be sent in parts: endpoint={} address={} frameBytes={} maxFrameBytes={}",
          endpoint.name(),
          address,
          frame.length,
          Transport.MAX_FRAME_BYTES);
      scheduler.schedule(
          OVERSIZE_LOG_INTERVAL_NANOS, () -> oversizedEndpointNames.remove(endpoint.name()));
    }
    if (callId > 0) {
      scheduler.execute(() -> failCall(callId));
    } else if (callId < 0) {
      // Every release fails a call whose response is truncated after its format version.
      transport.send(address, endpoint.lane(), Arrays.copyOf(frame, HEADER_BYTES + Long.BYTES));
    }
  }
}
