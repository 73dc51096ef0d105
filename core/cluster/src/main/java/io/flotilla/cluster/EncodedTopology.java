package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.Topic;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A topology in two compressed parts, so that the large one is encoded and sent only when it
 * changes.
 *
 * @param layout the topology without its topics
 * @param topics empty in a response to a node that already has {@code topicsVersion}
 */
record EncodedTopology(long version, long topicsVersion, byte[] layout, byte[] topics) {
  private record TopicList(List<Topic> topics) {}

  private static final Codec<Topology> LAYOUT_CODEC = Codec.create(Topology.class);
  private static final Codec<TopicList> TOPICS_CODEC = Codec.create(TopicList.class);

  static EncodedTopology encode(Topology topology) {
    return encodeLayout(topology, encodeTopics(topology.topics()));
  }

  static byte[] encodeTopics(List<Topic> topics) {
    return Deflation.compressBytes(TOPICS_CODEC.encode(new TopicList(topics)));
  }

  /** {@code topics} is the encoding of the topics of {@code topology}. */
  static EncodedTopology encodeLayout(Topology topology, byte[] topics) {
    byte[] layout =
        Deflation.compressBytes(LAYOUT_CODEC.encode(Topologies.replaceTopics(topology, List.of())));
    return new EncodedTopology(topology.version(), topology.topicsVersion(), layout, topics);
  }

  Topology decode() {
    return decodeLayout(decodeTopics());
  }

  /** Returns the lowest format version that represents the layout. The cluster's is no lower. */
  int readLayoutFormatVersion() {
    return Codec.peekVersion(ByteBuffer.wrap(Deflation.decompressBytes(layout)));
  }

  List<Topic> decodeTopics() {
    return TOPICS_CODEC.decode(Deflation.decompressBytes(topics)).topics();
  }

  Topology decodeLayout(List<Topic> decodedTopics) {
    return Topologies.replaceTopics(
        LAYOUT_CODEC.decode(Deflation.decompressBytes(layout)), decodedTopics);
  }

  EncodedTopology withTopics(byte[] newTopics) {
    return new EncodedTopology(version, topicsVersion, layout, newTopics);
  }
}
