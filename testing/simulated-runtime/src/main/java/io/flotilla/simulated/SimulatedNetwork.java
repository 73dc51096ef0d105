package io.flotilla.simulated;

import io.flotilla.common.runtime.Lane;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Carries frames between machines. A blocked direction drops the frames that are sent or arrive
 * while it is blocked. A powered machine without a process refuses connections: on each frame, and
 * at the crash to the machines that had sent to the process. A refusal needs both directions. An
 * unknown address is silent.
 */
public final class SimulatedNetwork {
  /** Observes each frame when it is sent. */
  public interface FrameFilter {
    /** Returns false to drop the frame. */
    boolean acceptFrame(String senderAddress, String recipientAddress, Lane lane, byte[] frame);
  }

  private static final class Port {
    final SimulatedMachine machine;
    final Map<String, Link> linksByRecipient = new LinkedHashMap<>();
    long busyUntilNanos;

    Port(SimulatedMachine machine) {
      this.machine = machine;
    }
  }

  /** One direction between two machines. */
  private static final class Link {
    final Port sender;
    final Port recipient;
    final Map<Lane, Long> lastArrivalNanos = new EnumMap<>(Lane.class);
    boolean blocked;
    boolean connected;

    Link(Port sender, Port recipient) {
      this.sender = sender;
      this.recipient = recipient;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<String, Port> ports = new LinkedHashMap<>();
  private NetworkConditions conditions = NetworkConditions.HEALTHY;
  private FrameFilter filter = (_, _, _, _) -> true;
  private long sentFrameCount;
  private long sentByteCount;

  SimulatedNetwork(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  public void setFrameFilter(FrameFilter filter) {
    this.filter = filter;
  }

  public long getSentFrameCount() {
    return sentFrameCount;
  }

  public long getSentByteCount() {
    return sentByteCount;
  }

  /** Blocks both directions between two sets of addresses, in addition to earlier partitions. */
  public void partition(Collection<String> firstSide, Collection<String> secondSide) {
    partitionOneWay(firstSide, secondSide);
    partitionOneWay(secondSide, firstSide);
  }

  /** Blocks the frames from {@code senderAddresses} to {@code recipientAddresses}. */
  public void partitionOneWay(
      Collection<String> senderAddresses, Collection<String> recipientAddresses) {
    for (String sender : senderAddresses) {
      for (String recipient : recipientAddresses) {
        getLink(getPort(sender), getPort(recipient)).blocked = true;
      }
    }
  }

  /** Blocks both directions between {@code address} and all existing machines. */
  public void isolate(String address) {
    partition(List.of(address), ports.keySet());
  }

  /** Removes all partitions. The conditions and the filter stay. */
  public void heal() {
    for (Port port : ports.values()) {
      port.linksByRecipient.values().forEach(link -> link.blocked = false);
    }
  }

  /** Sends a frame again, as a duplicate that the network has delayed until now. */
  public void injectFrame(String senderAddress, String recipientAddress, Lane lane, byte[] frame) {
    sendFrame(getPort(senderAddress).machine, recipientAddress, lane, frame);
  }

  void addMachine(SimulatedMachine machine) {
    if (ports.putIfAbsent(machine.getAddress(), new Port(machine)) != null) {
      throw new IllegalArgumentException("Duplicate machine: address=" + machine.getAddress());
    }
  }

  void sendFrame(SimulatedMachine sender, String address, Lane lane, byte[] frame) {
    sentFrameCount++;
    sentByteCount += frame.length;
    Port recipient = ports.get(address);
    if (!filter.acceptFrame(sender.getAddress(), address, lane, frame) || recipient == null) {
      return;
    }
    Link link = getLink(getPort(sender.getAddress()), recipient);
    if (link.blocked || drawEvent(conditions.lossProbability())) {
      return;
    }
    link.connected = true;
    scheduleArrival(link, lane, frame);
    if (drawEvent(conditions.duplicationProbability())) {
      scheduleArrival(link, lane, frame);
    }
  }

  void resetConnections(SimulatedMachine machine) {
    for (Port port : ports.values()) {
      Link link = port.linksByRecipient.get(machine.getAddress());
      if (link != null && link.connected) {
        link.connected = false;
        // The reset travels to the peer, and its new connection attempt travels back.
        long delayNanos = 2 * conditions.latency().drawNanos(random);
        simulation.schedule(delayNanos, () -> refuseConnection(link));
      }
    }
  }

  private void scheduleArrival(Link link, Lane lane, byte[] frame) {
    long nowNanos = simulation.getNanoTime();
    long arrivalNanos = nowNanos;
    if (conditions.bytesPerSecond() > 0) {
      arrivalNanos =
          Math.max(nowNanos, link.sender.busyUntilNanos)
              + frame.length * 1_000_000_000L / conditions.bytesPerSecond();
      link.sender.busyUntilNanos = arrivalNanos;
    }
    arrivalNanos += conditions.latency().drawNanos(random);
    if (drawEvent(conditions.reorderProbability())) {
      arrivalNanos += random.nextLong(conditions.maxReorderDelayNanos() + 1);
    } else {
      arrivalNanos = link.lastArrivalNanos.merge(lane, arrivalNanos, Long::max);
    }
    simulation.schedule(arrivalNanos - nowNanos, () -> deliverFrame(link, frame));
  }

  private void deliverFrame(Link link, byte[] frame) {
    SimulatedProcess process = link.recipient.machine.findProcess();
    if (process == null) {
      refuseConnection(link);
    } else if (!link.blocked) {
      process.receiveFrame(link.sender.machine.getAddress(), frame);
    }
  }

  private void refuseConnection(Link link) {
    SimulatedProcess process = link.sender.machine.findProcess();
    if (process != null
        && link.recipient.machine.isRefusingConnections()
        && !link.blocked
        && !getLink(/* sender= */ link.recipient, /* recipient= */ link.sender).blocked) {
      simulation.schedule(
          conditions.latency().drawNanos(random),
          () -> process.receiveRefusal(link.recipient.machine.getAddress()));
    }
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private Port getPort(String address) {
    Port port = ports.get(address);
    if (port == null) {
      throw new IllegalArgumentException("Unknown machine: address=" + address);
    }
    return port;
  }

  private static Link getLink(Port sender, Port recipient) {
    return sender.linksByRecipient.computeIfAbsent(
        recipient.machine.getAddress(), _ -> new Link(sender, recipient));
  }
}
