package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The acceptor of the single-decree Paxos instance that chooses the {@link BootstrapRecord}. */
final class InitAcceptor {
  /** {@code tiebreaker} is random, so that no two attempts share a ballot. */
  record Ballot(long round, long tiebreaker) implements Comparable<Ballot> {
    @Override
    public int compareTo(Ballot other) {
      return round != other.round
          ? Long.compare(round, other.round)
          : Long.compare(tiebreaker, other.tiebreaker);
    }
  }

  record Proposal(Ballot ballot, BootstrapRecord bootstrapRecord) {}

  record State(Ballot promised, @Nullable Proposal accepted) {
    static final State INITIAL = new State(new Ballot(0, 0), null);
  }

  /** {@code accepted} is set only in a granted answer to {@link #PREPARE}. */
  record Vote(boolean granted, Ballot promised, @Nullable Proposal accepted) {}

  static final Endpoint<Ballot, Vote> PREPARE =
      Endpoint.create("init-prepare", Lane.BULK, Ballot.class, Vote.class);
  static final Endpoint<Proposal, Vote> ACCEPT =
      Endpoint.create("init-accept", Lane.BULK, Proposal.class, Vote.class);

  private final IdentityStore identity;
  private final Discovery discovery;
  private long acceptedClusterId = Messenger.NO_CLUSTER;

  private InitAcceptor(IdentityStore identity, Discovery discovery) {
    this.identity = identity;
    this.discovery = discovery;
  }

  static InitAcceptor serve(Messenger messenger, IdentityStore identity, Discovery discovery) {
    InitAcceptor acceptor = new InitAcceptor(identity, discovery);
    messenger.serveDiscovery(
        PREPARE, (_, ballot, responder) -> acceptor.vote(ballot, null, responder));
    messenger.serveDiscovery(
        ACCEPT, (_, proposal, responder) -> acceptor.vote(proposal.ballot, proposal, responder));
    return acceptor;
  }

  /** Returns the cluster whose founding this process has accepted last, if any. */
  long getAcceptedClusterId() {
    return acceptedClusterId;
  }

  private void vote(Ballot ballot, @Nullable Proposal proposal, Consumer<Vote> responder) {
    State state = identity.getInitState();
    if (!discovery.canTakePartInInit() || ballot.compareTo(state.promised) < 0) {
      responder.accept(new Vote(false, state.promised, null));
      return;
    }
    if (proposal != null) {
      acceptedClusterId = proposal.bootstrapRecord.clusterId();
    }
    Proposal earlier = proposal == null ? state.accepted : null;
    identity.saveInitState(
        new State(ballot, proposal == null ? earlier : proposal),
        () -> responder.accept(new Vote(true, ballot, earlier)));
  }
}
