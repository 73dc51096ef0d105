package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.AppendRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/** Delivers messages after a delay. Each rule drops the messages that it matches when sent. */
final class TestNetwork {
  /** The author of a relayed message is the leader. */
  record Packet(TestHost sender, TestHost recipient, RaftMessage message, TestHost author) {
    Packet(TestHost sender, TestHost recipient, RaftMessage message) {
      this(sender, recipient, message, sender);
    }
  }

  private record Delivery(long dueMillis, long sequence, Packet packet) {}

  final List<Predicate<Packet>> dropRules = new ArrayList<>();
  boolean relaysSupported = true;
  int baseDelayMillis;
  int maxDelayMillis = 1;
  double lossProbability;
  double duplicationProbability;

  private final TestGroup group;
  private final Queue<Delivery> deliveries =
      new PriorityQueue<>(
          Comparator.comparingLong(Delivery::dueMillis).thenComparingLong(Delivery::sequence));
  private long nextSequence;

  TestNetwork(TestGroup group) {
    this.group = group;
  }

  /** Drops all messages between {@code hosts} and the other hosts. */
  void isolateHosts(TestHost... hosts) {
    List<TestHost> side = List.of(hosts);
    dropRules.add(packet -> side.contains(packet.sender) != side.contains(packet.recipient));
  }

  void dropAppendsTo(TestHost host) {
    dropRules.add(
        packet -> packet.recipient.equals(host) && packet.message instanceof AppendRequest);
  }

  /**
   * Returns a list of the future packets that match {@code filter}, which are dropped if {@code
   * drop}.
   */
  List<Packet> capturePackets(boolean drop, Predicate<Packet> filter) {
    List<Packet> packets = new ArrayList<>();
    dropRules.addFirst(packet -> filter.test(packet) && packets.add(packet) && drop);
    return packets;
  }

  void heal() {
    dropRules.clear();
  }

  void sendMessage(TestHost sender, TestHost recipient, RaftMessage message) {
    sendPacket(new Packet(sender, recipient, message));
  }

  void sendPacket(Packet packet) {
    if (dropRules.stream().anyMatch(rule -> rule.test(packet))
        || group.random.nextDouble() < lossProbability) {
      return;
    }
    enqueuePacket(packet, baseDelayMillis + 1 + group.random.nextInt(maxDelayMillis));
    if (group.random.nextDouble() < duplicationProbability) {
      enqueuePacket(packet, 1 + group.random.nextInt(2_000));
    }
  }

  void enqueuePacket(Packet packet, int delayMillis) {
    deliveries.add(new Delivery(group.nowMillis + delayMillis, nextSequence++, packet));
  }

  void deliverMessages() {
    while (!deliveries.isEmpty() && deliveries.peek().dueMillis <= group.nowMillis) {
      Packet packet = deliveries.remove().packet;
      if (packet.recipient.paused) {
        enqueuePacket(packet, 20);
      } else if (packet.recipient.replica != null) {
        packet.recipient.replica.handleMessage(
            packet.author.member, packet.message, group.getNowNanos());
      }
    }
  }
}
