package io.flotilla.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** Collects messages until the next flush, or until the write that they depend on is durable. */
final class Outbox {
  /** Bounds the queue while the disk stalls. Senders repeat what is dropped. */
  private static final int MAX_HELD_MESSAGES = 64;

  private record Envelope(Member recipient, RaftMessage message, long requiredSequence) {}

  private record RelayedRequest(Member leader, Member learner, RaftMessage.AppendRequest request) {}

  private final Deque<Envelope> readyMessages = new ArrayDeque<>();
  private final Deque<Envelope> heldMessages = new ArrayDeque<>();
  private final Deque<RelayedRequest> relayedRequests = new ArrayDeque<>();
  private final LogWriter writer;

  Outbox(LogWriter writer) {
    this.writer = writer;
  }

  void addMessage(Member recipient, RaftMessage message) {
    readyMessages.addLast(new Envelope(recipient, message, 0));
  }

  void addRelayedRequest(Member leader, Member learner, RaftMessage.AppendRequest request) {
    relayedRequests.addLast(new RelayedRequest(leader, learner, request));
  }

  /** Sends {@code message} once the current term and vote are durable. */
  void addMessageAfterHardState(Member recipient, RaftMessage message) {
    if (heldMessages.size() == MAX_HELD_MESSAGES) {
      heldMessages.removeFirst();
    }
    heldMessages.addLast(new Envelope(recipient, message, writer.getHardStateSequence()));
  }

  void emitMessages(RaftOutput output) {
    while (!heldMessages.isEmpty()
        && heldMessages.getFirst().requiredSequence <= writer.getDurableSequence()) {
      readyMessages.addLast(heldMessages.removeFirst());
    }
    while (!readyMessages.isEmpty()) {
      Envelope envelope = readyMessages.removeFirst();
      output.sendMessage(envelope.recipient, envelope.message);
    }
    while (!relayedRequests.isEmpty()) {
      RelayedRequest relayed = relayedRequests.removeFirst();
      output.relayRequest(relayed.leader, relayed.learner, relayed.request);
    }
  }
}
