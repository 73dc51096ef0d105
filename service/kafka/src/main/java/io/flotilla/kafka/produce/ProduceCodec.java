package io.flotilla.kafka.produce;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.flotilla.kafka.protocol.WireReader;
import io.flotilla.kafka.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Parses Produce requests and encodes their responses, versions 3 to 11. */
final class ProduceCodec {
  /** Bounds the objects per request, since an entry can be as short as a few bytes. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  private static final int FIRST_VERSION_WITH_START_OFFSET = 5;
  private static final int FIRST_VERSION_WITH_ERROR_MESSAGE = 8;
  private static final int FIRST_FLEXIBLE_VERSION = 9;
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 10;
  private static final int CURRENT_LEADER_TAG = 0;
  private static final int NODE_ENDPOINTS_TAG = 0;
  private static final long NO_LOG_APPEND_TIME = -1;

  private ProduceCodec() {}

  /** Fills {@code operation}, copying each batch once. */
  static void parseRequest(WireReader reader, ProduceOperation operation) {
    operation.transactional = reader.readNullableName() != null;
    operation.acks = reader.readShort();
    operation.timeoutMillis = reader.readInt();
    int topicCount = reader.readArrayLength("topicCount", MAX_ENTRY_COUNT);
    for (int i = 0; i < topicCount; i++) {
      String topicName = reader.readNullableName();
      if (topicName == null) {
        throw new InvalidRequestException("The topic name at index=%d is null".formatted(i));
      }
      int partitionCount =
          reader.readArrayLength("partitionCount", MAX_ENTRY_COUNT - operation.appends.size());
      for (int j = 0; j < partitionCount; j++) {
        int partitionIndex = reader.readInt();
        operation.appends.add(
            new PartitionAppend(operation, topicName, partitionIndex, reader.readBytes()));
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    reader.skipTaggedFields();
  }

  static void writeResponse(
      ProduceOperation operation, Supplier<ClusterView> clusterViews, ByteBuf output) {
    short version = operation.version;
    boolean flexible = version >= FIRST_FLEXIBLE_VERSION;
    List<PartitionAppend> appends = operation.appends;
    int framePosition = WireWriter.startFrame(output, operation.correlationId, flexible);
    var writer = new WireWriter(output, flexible);
    writer.writeArrayLength(countTopics(appends));
    boolean hasLeaderHint = false;
    for (int start = 0, end; start < appends.size(); start = end) {
      end = findTopicEnd(appends, start);
      writer.writeName(appends.get(start).topicName);
      writer.writeArrayLength(end - start);
      for (int i = start; i < end; i++) {
        Route leaderHint = getLeaderHint(appends.get(i), version);
        hasLeaderHint |= leaderHint != null;
        writePartition(appends.get(i), leaderHint, version, writer, output);
      }
      writer.writeNoTaggedFields();
    }
    int throttleMillis = operation.client.connection.getAccount().recordResponse(Api.PRODUCE, 0);
    output.writeInt(
        operation.client.profile.stallsAtThrottleTime(Api.PRODUCE, version) ? 0 : throttleMillis);
    if (hasLeaderHint) {
      writer.writeOnlyTaggedField(
          NODE_ENDPOINTS_TAG, encodeEndpoints(operation, clusterViews.get()));
    } else {
      writer.writeNoTaggedFields();
    }
    WireWriter.finishFrame(output, framePosition);
  }

  private static int countTopics(List<PartitionAppend> appends) {
    int topicCount = 0;
    for (int start = 0; start < appends.size(); start = findTopicEnd(appends, start)) {
      topicCount++;
    }
    return topicCount;
  }

  private static int findTopicEnd(List<PartitionAppend> appends, int start) {
    String topicName = appends.get(start).topicName;
    int end = start + 1;
    while (end < appends.size() && appends.get(end).topicName.equals(topicName)) {
      end++;
    }
    return end;
  }

  private static @Nullable Route getLeaderHint(PartitionAppend append, short version) {
    return version >= FIRST_VERSION_WITH_LEADER_HINT
            && (append.error == Errors.NOT_LEADER_OR_FOLLOWER || !append.hasError())
        ? append.route
        : null;
  }

  private static void writePartition(
      PartitionAppend append,
      @Nullable Route leaderHint,
      short version,
      WireWriter writer,
      ByteBuf output) {
    output.writeInt(append.partitionIndex).writeShort(append.getErrorCode());
    output.writeLong(append.baseOffset).writeLong(NO_LOG_APPEND_TIME);
    if (version >= FIRST_VERSION_WITH_START_OFFSET) {
      output.writeLong(append.startOffset);
    }
    if (version >= FIRST_VERSION_WITH_ERROR_MESSAGE) {
      writer.writeArrayLength(0); // Errors of single records.
      writer.writeString(append.errorMessage);
    }
    if (leaderHint == null) {
      writer.writeNoTaggedFields();
      return;
    }
    ByteBuf currentLeader = Unpooled.buffer(2 * Integer.BYTES + 1);
    currentLeader.writeInt(leaderHint.leaderNodeId()).writeInt(leaderHint.leaderEpoch());
    new WireWriter(currentLeader, /* flexible= */ true).writeNoTaggedFields();
    writer.writeOnlyTaggedField(CURRENT_LEADER_TAG, currentLeader);
  }

  private static ByteBuf encodeEndpoints(ProduceOperation operation, ClusterView view) {
    Set<Broker> leaders = new LinkedHashSet<>();
    for (PartitionAppend append : operation.appends) {
      Route leaderHint = getLeaderHint(append, operation.version);
      Broker leader =
          leaderHint == null ? null : Brokers.findBroker(view, leaderHint.leaderNodeId());
      if (leader != null) {
        leaders.add(leader);
      }
    }
    ByteBuf endpoints = Unpooled.buffer();
    Brokers.writeBrokers(endpoints, leaders, /* flexible= */ true, /* includeRack= */ true);
    return endpoints;
  }
}
