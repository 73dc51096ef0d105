package io.flotilla.kafka.metadata;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.AuthorizedOperations;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The parts of Metadata responses for one view and one version. Each part is encoded when it is
 * first requested, so a response is a few array copies.
 */
final class MetadataEncoding {
  private static final int NO_LEADER_EPOCH = -1;
  private static final int TYPICAL_PARTITION_BYTES = 48;
  private static final int MAX_FRAMING_BYTES = 16;

  private final ClusterView view;
  private final short version;
  private final boolean flexible;
  private final OptionalInt singleLeaderId;
  private final byte[] prefix;
  private final Map<String, byte[]> topicsByName = new HashMap<>();

  /** The position of each partition's leader ID in the encodings of {@link #topicsByName}. */
  private final Map<String, int[]> leaderPositionsByName = new HashMap<>();

  /** The replica fields of a partition, by group ID and leader. */
  private final Long2ObjectMap<byte[]> replicaFields = new Long2ObjectOpenHashMap<>();

  /** {@code singleLeaderId}, if present, is named as the leader of every partition. */
  MetadataEncoding(ClusterView view, short version, int localNodeId, OptionalInt singleLeaderId) {
    this.singleLeaderId = singleLeaderId;
    this.view = view;
    this.version = version;
    this.flexible = Api.METADATA.isFlexible(version);
    this.prefix =
        encodePrefix(
            listOnlineBrokers(), Brokers.getControllerId(view, singleLeaderId.orElse(localNodeId)));
  }

  static long estimateBytes(Topic topic) {
    return topic.name().length() + (topic.partitionIds().length + 1L) * TYPICAL_PARTITION_BYTES;
  }

  byte[] getTopic(Topic topic) {
    return topicsByName.computeIfAbsent(
        topic.name(),
        _ -> encodeTopic(Errors.NONE, topic.name(), topic.topicId(), topic.partitionIds()));
  }

  /** Returns a copy of the cached encoding with one principal's operations. Needs version 8. */
  byte[] encodeTopicWithOperations(Topic topic, int authorizedOperations) {
    byte[] bytes = getTopic(topic).clone();
    int taggedFieldBytes = flexible ? 1 : 0;
    ByteBuffer.wrap(bytes)
        .putInt(bytes.length - taggedFieldBytes - Integer.BYTES, authorizedOperations);
    return bytes;
  }

  /**
   * Returns {@code encodedTopic}, or a copy that names {@code proxyId} as the leader of the
   * partition IDs in {@code proxied}. Their epoch is one below the real one. So a client that knows
   * the real leader ignores the entry, and the others take a later hint.
   */
  byte[] nameProxy(byte[] encodedTopic, Topic topic, int proxyId, IntPredicate proxied) {
    int[] positions = requireNonNull(leaderPositionsByName.get(topic.name()));
    ByteBuffer original = ByteBuffer.wrap(encodedTopic);
    ByteBuffer copy = null;
    for (int index = 0; index < positions.length; index++) {
      int leaderId = original.getInt(positions[index]);
      if (leaderId != Brokers.NO_NODE
          && leaderId != proxyId
          && proxied.test(topic.partitionIds()[index])) {
        if (copy == null) {
          copy = ByteBuffer.wrap(encodedTopic.clone());
        }
        copy.putInt(positions[index], proxyId);
        if (version >= 7) {
          int epochPosition = positions[index] + Integer.BYTES;
          copy.putInt(epochPosition, original.getInt(epochPosition) - 1);
        }
      }
    }
    return copy == null ? encodedTopic : copy.array();
  }

  /** Not cached, because clients choose the names. */
  byte[] encodeMissingTopic(Errors error, @Nullable String name, UUID topicId) {
    return encodeTopic(error, name == null && version < 12 ? "" : name, topicId, new int[0]);
  }

  void sendResponse(Request request, List<byte[]> topics, boolean includeClusterOperations) {
    sendParts(request, prefix, topics, includeClusterOperations);
  }

  void sendResponseWithoutBrokers(Request request, List<byte[]> topics) {
    sendParts(
        request,
        encodePrefix(List.of(), Brokers.NO_NODE),
        topics,
        /* includeClusterOperations= */ false);
  }

  private void sendParts(
      Request request, byte[] prefix, List<byte[]> topics, boolean includeClusterOperations) {
    int topicBytes = topics.stream().mapToInt(topic -> topic.length).sum();
    request.sendResponse(
        prefix.length + topicBytes + MAX_FRAMING_BYTES,
        output -> {
          var writer = new WireWriter(output, flexible);
          output.writeBytes(prefix);
          writer.writeArrayLength(topics.size());
          topics.forEach(output::writeBytes);
          if (version >= 8 && version <= 10) {
            output.writeInt(
                includeClusterOperations
                    ? AuthorizedOperations.getClusterOperations(request)
                    : AuthorizedOperations.OMITTED);
          }
          if (version >= 13) {
            output.writeShort(Errors.NONE.code());
          }
          writer.writeNoTaggedFields();
        });
  }

  /** Clients send ListGroups to every broker, and fail if one does not answer. */
  private List<Broker> listOnlineBrokers() {
    Set<Integer> offlineNodeIds = view.getConnectivity().offlineNodeIds();
    return view.getBrokers().stream()
        .filter(broker -> !offlineNodeIds.contains(broker.nodeId()))
        .toList();
  }

  private byte[] encodePrefix(List<Broker> brokers, int controllerId) {
    ByteBuf output = Unpooled.buffer();
    if (version >= 3) {
      output.writeInt(0); // Throttle time.
    }
    Brokers.writeBrokers(output, brokers, flexible, /* includeRack= */ version >= 1);
    if (version >= 2) {
      new WireWriter(output, flexible).writeString(Brokers.formatClusterId(view));
    }
    if (version >= 1) {
      output.writeInt(controllerId);
    }
    return ByteBufUtil.getBytes(output);
  }

  private byte[] encodeTopic(
      Errors error, @Nullable String name, UUID topicId, int[] partitionIds) {
    ByteBuf output = Unpooled.buffer((partitionIds.length + 1) * TYPICAL_PARTITION_BYTES);
    var writer = new WireWriter(output, flexible);
    output.writeShort(error.code());
    writer.writeString(name);
    if (version >= 10) {
      writer.writeUuid(topicId);
    }
    if (version >= 1) {
      output.writeBoolean(OffsetsTopic.NAME.equals(name)); // Whether the topic is internal.
    }
    writer.writeArrayLength(partitionIds.length);
    int[] leaderPositions = new int[partitionIds.length];
    for (int index = 0; index < partitionIds.length; index++) {
      // The error code and the index precede the leader.
      leaderPositions[index] = output.writerIndex() + Short.BYTES + Integer.BYTES;
      writePartition(output, index, view.findRoute(partitionIds[index]));
    }
    if (error == Errors.NONE) {
      leaderPositionsByName.put(requireNonNull(name), leaderPositions);
    }
    if (version >= 8) {
      output.writeInt(AuthorizedOperations.OMITTED);
    }
    writer.writeNoTaggedFields();
    return ByteBufUtil.getBytes(output);
  }

  /**
   * A partition without a leader is listed too, since clients hash keys by the count. It keeps its
   * last epoch, so that a client that knows a later leader ignores the entry.
   */
  private void writePartition(ByteBuf output, int index, @Nullable Route route) {
    int leaderNodeId = Brokers.getLeaderId(view, route);
    int namedLeaderId = singleLeaderId.orElse(leaderNodeId);
    output.writeShort(
        (namedLeaderId == Brokers.NO_NODE ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code());
    output.writeInt(index).writeInt(namedLeaderId);
    if (version >= 7) {
      output.writeInt(route == null ? NO_LEADER_EPOCH : route.leaderEpoch());
    }
    long key = route == null ? -1 : ((long) route.groupId() << Integer.SIZE) + route.leaderNodeId();
    byte[] fields = replicaFields.get(key);
    if (fields == null) {
      fields = encodeReplicaFields(route, leaderNodeId);
      replicaFields.put(key, fields);
    }
    output.writeBytes(fields);
  }

  /** Omits nodes that are not brokers, and includes a leader that is ahead of the voter list. */
  private List<Integer> listReplicas(Route route) {
    return Stream.concat(
            view.getVoterNodeIds(route.groupId()).stream(), Stream.of(route.leaderNodeId()))
        .filter(nodeId -> Brokers.findBroker(view, nodeId) != null)
        .distinct()
        .toList();
  }

  /** The health can predate the election of the leader, which is always in sync. */
  private byte[] encodeReplicaFields(@Nullable Route route, int leaderNodeId) {
    List<Integer> nodeIds = route == null ? List.of() : listReplicas(route);
    GroupHealth health = route == null ? GroupHealth.HEALTHY : view.getGroupHealth(route.groupId());
    List<Integer> inSyncIds =
        nodeIds.stream()
            .filter(id -> id == leaderNodeId || !health.outOfSyncNodeIds().contains(id))
            .toList();
    ByteBuf output = Unpooled.buffer();
    var writer = new WireWriter(output, flexible);
    writer.writeIntArray(nodeIds);
    writer.writeIntArray(health.leaderless() ? List.of() : inSyncIds);
    if (version >= 5) {
      writer.writeIntArray(
          nodeIds.stream()
              .filter(id -> id != leaderNodeId && health.offlineNodeIds().contains(id))
              .toList());
    }
    writer.writeNoTaggedFields();
    return ByteBufUtil.getBytes(output);
  }
}
