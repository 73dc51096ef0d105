package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How nodes and the cluster are presented to clients. */
public final class Brokers {
  public static final int NO_NODE = -1;

  private Brokers() {}

  public static @Nullable Broker findBroker(ClusterView view, int nodeId) {
    List<Broker> brokers = view.getBrokers();
    int low = 0;
    int high = brokers.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Broker broker = brokers.get(middle);
      if (broker.nodeId() == nodeId) {
        return broker;
      } else if (broker.nodeId() < nodeId) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  /** A route outlives its leader's quorum, because only an election replaces it. */
  public static int getLeaderId(ClusterView view, @Nullable Route route) {
    return route == null || view.getGroupHealth(route.groupId()).leaderless()
        ? NO_NODE
        : route.leaderNodeId();
  }

  /** Every node accepts admin requests, so each names itself if clients may use it. */
  public static int getControllerId(ClusterView view, int localNodeId) {
    if (findBroker(view, localNodeId) != null) {
      return localNodeId;
    }
    return view.getBrokers().isEmpty() ? NO_NODE : view.getBrokers().getFirst().nodeId();
  }

  /** Returns null until the node has joined an initialized cluster. */
  public static @Nullable String formatClusterId(ClusterView view) {
    return view.getClusterId() == 0 ? null : HexFormat.of().toHexDigits(view.getClusterId());
  }

  public static @Nullable String getRack(Broker broker) {
    return broker.zone().isEmpty() ? null : broker.zone();
  }

  /** Writes the broker array of Metadata, or the endpoints of leader hints in Produce. */
  public static void writeBrokers(
      ByteBuf output, Collection<Broker> brokers, boolean flexible, boolean includeRack) {
    var writer = new WireWriter(output, flexible);
    writer.writeArrayLength(brokers.size());
    for (Broker broker : brokers) {
      output.writeInt(broker.nodeId());
      writer.writeString(broker.host());
      output.writeInt(broker.port());
      if (includeRack) {
        writer.writeString(getRack(broker));
      }
      writer.writeNoTaggedFields();
    }
  }
}
