package io.flotilla.cluster;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Spreads the allowed addresses of an isolated cluster. Only its joined members send or answer, so
 * an address is allowed only after its own node has joined. See {@link AddressStore}.
 */
final class AddressGossip {
  private record Gossip(PeerStatus sender, List<String> allowedAddresses, @Since(3) long copyId) {}

  private static final Endpoint<Gossip, Gossip> EXCHANGE =
      Endpoint.create("exchange-addresses", Lane.CONTROL, Gossip.class, Gossip.class);

  private final ClusterContext context;
  private final AddressStore addresses;
  private final Supplier<PeerStatus> localStatus;
  private final Consumer<PeerStatus> statusListener;

  AddressGossip(
      ClusterContext context,
      AddressStore addresses,
      Supplier<PeerStatus> localStatus,
      Consumer<PeerStatus> statusListener) {
    this.context = context;
    this.addresses = addresses;
    this.localStatus = localStatus;
    this.statusListener = statusListener;
  }

  /** Called once, when the node has joined an isolated cluster. */
  void start() {
    context
        .messenger()
        .serveDiscovery(
            EXCHANGE,
            (_, gossip, responder) -> {
              if (mergeGossip(gossip)) {
                responder.accept(createGossip());
              }
            });
    callSeeds();
    context
        .scheduler()
        .scheduleRepeatedly(context.tuning().announceIntervalNanos(), this::callRandomPeer);
  }

  void callSeeds() {
    context.options().seedAddresses().forEach(this::callPeer);
  }

  private void callRandomPeer() {
    List<String> candidates = new ArrayList<>(addresses.listAllowedAddresses());
    candidates.addAll(context.options().seedAddresses());
    callPeer(candidates.get(context.random().nextInt(candidates.size())));
  }

  private void callPeer(String address) {
    context
        .messenger()
        .callAddress(
            address,
            EXCHANGE,
            createGossip(),
            context.tuning().callTimeoutNanos(),
            gossip -> {
              if (gossip != null) {
                mergeGossip(gossip);
              }
            });
  }

  /** Returns false, and changes nothing, unless the sender has the local cluster ID. */
  private boolean mergeGossip(Gossip gossip) {
    if (gossip.sender.clusterId() != context.messenger().getClusterId()) {
      return false;
    }
    addresses.addAllowedAddresses(gossip.allowedAddresses, gossip.copyId);
    statusListener.accept(gossip.sender);
    return true;
  }

  private Gossip createGossip() {
    return new Gossip(localStatus.get(), addresses.listAllowedAddresses(), addresses.getCopyId());
  }
}
