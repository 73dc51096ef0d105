package io.flotilla.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.coordinator.GroupRecord.Member;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares and selects the assignment protocols of a group's members. */
final class Protocols {
  /** The protocol type of consumers. Other types, such as Kafka Connect's, have opaque metadata. */
  private static final String CONSUMER_TYPE = "consumer";

  private Protocols() {}

  /** Returns an empty array if {@code profile} lacks the protocol. */
  static byte[] getMetadata(MemberProfile profile, String protocolName) {
    return profile.protocols().stream()
        .filter(protocol -> protocol.name().equals(protocolName))
        .map(Protocol::metadata)
        .findFirst()
        .orElse(new byte[0]);
  }

  static List<String> listNames(MemberProfile profile) {
    return profile.protocols().stream().map(Protocol::name).toList();
  }

  /** Returns the common protocol that most members prefer. {@code group} has members. */
  static String selectProtocol(StoredGroup group) {
    Collection<Member> members = group.getMembers();
    List<String> candidates =
        group.listCommonProtocolNames(members.iterator().next().profile(), /* excluded= */ null);
    List<String> votes =
        members.stream()
            .flatMap(
                member ->
                    listNames(member.profile()).stream().filter(candidates::contains).limit(1))
            .toList();
    return Collections.max(
        candidates, Comparator.comparingInt(name -> Collections.frequency(votes, name)));
  }

  static boolean haveEqualProtocols(MemberProfile first, MemberProfile second) {
    return listNames(first).equals(listNames(second))
        && IntStream.range(0, first.protocols().size())
            .allMatch(
                index ->
                    Arrays.equals(
                        first.protocols().get(index).metadata(),
                        second.protocols().get(index).metadata()));
  }

  /** Returns the subscribed topics, or null if the metadata is not that of a consumer. */
  static @Nullable Set<String> findTopics(String protocolType, MemberProfile profile) {
    if (!protocolType.equals(CONSUMER_TYPE)) {
      return null;
    }
    Set<String> topicNames = new HashSet<>();
    try {
      for (Protocol protocol : profile.protocols()) {
        // Every version of a subscription starts with the version and an array of topic names.
        ByteBuffer source = ByteBuffer.wrap(protocol.metadata());
        var _ = source.getShort();
        for (int count = source.getInt(); count > 0; count--) {
          topicNames.add(readString(source));
        }
      }
    } catch (BufferUnderflowException _) {
      return null;
    }
    return topicNames;
  }

  /** Returns the partitions in {@code assignments}, or null if they are not those of consumers. */
  static @Nullable Set<PartitionName> findPartitions(
      String protocolType, Collection<byte[]> assignments) {
    if (!protocolType.equals(CONSUMER_TYPE)) {
      return null;
    }
    Set<PartitionName> partitions = new HashSet<>();
    try {
      for (byte[] assignment : assignments) {
        // Every version starts with the version and an array of topics with their partitions.
        ByteBuffer source = ByteBuffer.wrap(assignment);
        var _ = source.getShort();
        for (int topicCount = source.getInt(); topicCount > 0; topicCount--) {
          String topicName = readString(source);
          for (int count = source.getInt(); count > 0; count--) {
            partitions.add(new PartitionName(topicName, source.getInt()));
          }
        }
      }
    } catch (BufferUnderflowException _) {
      return null;
    }
    return partitions;
  }

  private static String readString(ByteBuffer source) {
    byte[] bytes = new byte[Short.toUnsignedInt(source.getShort())];
    source.get(bytes);
    return new String(bytes, UTF_8);
  }
}
