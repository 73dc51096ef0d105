package io.flotilla.simulator.fault;

import io.flotilla.common.runtime.Lane;
import io.flotilla.simulated.SimulatedNetwork;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Faults that aim at one kind of peer message. Every kind is equally likely, so the rare ones, such
 * as the steps of a handoff or a promotion, are hit far more often than at random times.
 */
final class MessageFaults {
  // Positions in the frame header of Messenger.
  private static final int ENDPOINT_POSITION = 16;
  private static final int CALL_ID_POSITION = 20;
  private static final int PAYLOAD_POSITION = 28;

  private static final int MAX_SAMPLES_PER_KIND = 8;

  private static final int MAX_REPLAY_DELAY_MILLIS = 50;
  private static final long MIN_REPLAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private record Kind(int endpointHash, boolean response) {}

  private record Frame(String senderAddress, String recipientAddress, Lane lane, byte[] bytes) {}

  private record Trigger(Kind kind, Consumer<List<String>> action) {}

  private record Delay(Kind kind, int maxMillis) {}

  private static final Kind TOPOLOGY_REQUEST =
      new Kind("fetch-topology".hashCode(), /* response= */ false);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Map<Kind, List<Frame>> samples = new LinkedHashMap<>();
  private final List<Kind> droppedKinds = new ArrayList<>();
  private final List<Delay> delays = new ArrayList<>();
  private final List<SimulatedNetwork.FrameFilter> dropConditions = new ArrayList<>();
  private final List<String> staleTopologyAddresses = new ArrayList<>();
  private boolean releasingDelayedFrame;
  private ToIntFunction<Kind> lastingDelayMillis = _ -> 0;
  private Consumer<Kind> replayListener = _ -> {};
  private Consumer<String> replicationListener = _ -> {};
  private @Nullable Trigger trigger;

  private MessageFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.network = cluster.getSimulation().getNetwork();
  }

  static MessageFaults install(SimulatedCluster cluster) {
    var faults = new MessageFaults(cluster);
    faults.network.setFrameFilter(faults::acceptFrame);
    return faults;
  }

  List<Fault> listFaults() {
    return List.of(this::dropKind, this::delayKind, this::replayFrames);
  }

  /**
   * Passes the two addresses of the next message of a random kind to {@code action}, when that
   * message is sent. Replaces an earlier trigger that has not fired.
   */
  void armTrigger(Consumer<List<String>> action) {
    if (!samples.isEmpty()) {
      trigger = new Trigger(pickKind(), action);
    }
  }

  /** {@code listener} gets the sender's address before each replication frame leaves. */
  void setReplicationListener(Consumer<String> listener) {
    replicationListener = listener;
  }

  /** Drops the frames that {@code condition} accepts, until the result is run. */
  Runnable dropFrames(SimulatedNetwork.FrameFilter condition) {
    dropConditions.add(condition);
    return () -> dropConditions.remove(condition);
  }

  static boolean isResponseOf(String endpointName, byte[] frame) {
    return getKind(frame).equals(new Kind(endpointName.hashCode(), true));
  }

  static boolean isRequestOf(String endpointName, byte[] frame) {
    return getKind(frame).equals(new Kind(endpointName.hashCode(), false));
  }

  /** A response has the negated ID of its request. */
  static long getCallId(byte[] frame) {
    return ByteBuffer.wrap(frame).getLong(CALL_ID_POSITION);
  }

  static ByteBuffer getPayload(byte[] frame) {
    return ByteBuffer.wrap(frame).position(PAYLOAD_POSITION);
  }

  private static Kind getKind(byte[] frame) {
    return new Kind(ByteBuffer.wrap(frame).getInt(ENDPOINT_POSITION), getCallId(frame) < 0);
  }

  /**
   * About half of the nodes keep serving with an old topology, because they cannot fetch another.
   */
  Runnable dropTopologyRequests() {
    List<String> addresses =
        cluster.listNodes().stream()
            .filter(_ -> cluster.getRandom().nextBoolean())
            .map(node -> node.getMachine().getAddress())
            .toList();
    cluster.getLog().recordEvent("Fault stale topology: addresses={}", addresses);
    staleTopologyAddresses.addAll(addresses);
    return () -> addresses.forEach(staleTopologyAddresses::remove);
  }

  /**
   * Delays about half of the kinds, also those not sent yet, which widens the intervals between the
   * steps of a protocol. Raft messages keep their latency, so the fault can last for a whole run.
   */
  Runnable delayManyKinds() {
    cluster.getLog().recordEvent("Fault delay of many kinds of message");
    Map<Kind, Integer> maxDelaysMillis = new HashMap<>();
    lastingDelayMillis = kind -> maxDelaysMillis.computeIfAbsent(kind, this::drawMaxDelayMillis);
    return () -> lastingDelayMillis = _ -> 0;
  }

  private int drawMaxDelayMillis(Kind kind) {
    return SentMessage.isRaftEndpoint(kind.endpointHash) || cluster.getRandom().nextBoolean()
        ? 0
        : 20 << cluster.getRandom().nextInt(4);
  }

  /**
   * Follows a message with old ones of its kind, so that the steps of an earlier handoff, promotion
   * or catch-up arrive during the next one.
   */
  Runnable replayAfterSameKind() {
    cluster.getLog().recordEvent("Fault replay after messages of the same kind");
    Map<Kind, Long> nextReplayNanos = new HashMap<>();
    replayListener =
        kind -> {
          if (cluster.getNanoTime() >= nextReplayNanos.getOrDefault(kind, 0L)) {
            nextReplayNanos.put(kind, cluster.getNanoTime() + MIN_REPLAY_INTERVAL_NANOS);
            samples
                .getOrDefault(kind, List.of())
                .forEach(frame -> delayFrame(frame, MAX_REPLAY_DELAY_MILLIS));
          }
        };
    return () -> replayListener = _ -> {};
  }

  /** A handoff otherwise takes a few milliseconds, and hardly a cancellation or fault hits it. */
  Runnable delayHandoffs() {
    var kind = new Kind("commit-command".hashCode(), cluster.getRandom().nextBoolean());
    return addDelay(new Delay(kind, 100 << cluster.getRandom().nextInt(3)));
  }

  private Runnable dropKind() {
    if (samples.isEmpty()) {
      return () -> {};
    }
    Kind kind = pickKind();
    cluster.getLog().recordEvent("Fault loss of one kind of message: {}", kind);
    droppedKinds.add(kind);
    return () -> droppedKinds.remove(kind);
  }

  private Runnable delayKind() {
    if (samples.isEmpty()) {
      return () -> {};
    }
    return addDelay(new Delay(pickKind(), 20 << cluster.getRandom().nextInt(7)));
  }

  private Runnable addDelay(Delay delay) {
    cluster.getLog().recordEvent("Fault delay of one kind of message: {}", delay);
    delays.add(delay);
    return () -> delays.remove(delay);
  }

  private boolean tryDelayFrame(Kind kind, Frame frame) {
    int maxMillis = lastingDelayMillis.applyAsInt(kind);
    for (Delay delay : delays) {
      if (delay.kind.equals(kind)) {
        maxMillis = Math.max(maxMillis, delay.maxMillis);
      }
    }
    if (maxMillis > 0) {
      delayFrame(frame, maxMillis);
    }
    return maxMillis > 0;
  }

  private void delayFrame(Frame frame, int maxMillis) {
    cluster.scheduleWithin(0, maxMillis, () -> releaseDelayedFrame(frame));
  }

  private void releaseDelayedFrame(Frame frame) {
    releasingDelayedFrame = true;
    network.injectFrame(frame.senderAddress, frame.recipientAddress, frame.lane, frame.bytes);
    releasingDelayedFrame = false;
  }

  private Runnable replayFrames() {
    cluster.getLog().recordEvent("Fault replay of old messages");
    List<Frame> frames = samples.values().stream().map(cluster::pickElement).toList();
    frames.forEach(
        frame ->
            network.injectFrame(
                frame.senderAddress, frame.recipientAddress, frame.lane, frame.bytes));
    return () -> {};
  }

  private Kind pickKind() {
    return cluster.pickElement(List.copyOf(samples.keySet()));
  }

  private boolean acceptFrame(
      String senderAddress, String recipientAddress, Lane lane, byte[] bytes) {
    if (releasingDelayedFrame) {
      return true;
    }
    if (lane == Lane.REPLICATION) {
      replicationListener.accept(senderAddress);
    }
    for (SimulatedNetwork.FrameFilter condition : dropConditions) {
      if (condition.acceptFrame(senderAddress, recipientAddress, lane, bytes)) {
        return false;
      }
    }
    Kind kind = getKind(bytes);
    replayListener.accept(kind);
    List<Frame> frames = samples.computeIfAbsent(kind, _ -> new ArrayList<>());
    var frame = new Frame(senderAddress, recipientAddress, lane, bytes);
    if (frames.size() < MAX_SAMPLES_PER_KIND) {
      frames.add(frame);
    } else if (cluster.getRandom().nextInt(MAX_SAMPLES_PER_KIND) == 0) {
      frames.set(cluster.getRandom().nextInt(MAX_SAMPLES_PER_KIND), frame);
    }
    Trigger armed = trigger;
    if (armed != null && armed.kind.equals(kind)) {
      trigger = null;
      armed.action.accept(List.of(senderAddress, recipientAddress));
    }
    return !droppedKinds.contains(kind)
        && !(kind.equals(TOPOLOGY_REQUEST) && staleTopologyAddresses.contains(senderAddress))
        && !tryDelayFrame(kind, frame);
  }
}
