package io.flotilla.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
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
import java.util.stream.Stream;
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

  /** Returns the protocols of {@code profile} that all of {@code others} support. */
  static List<String> listCommonNames(MemberProfile profile, Stream<Member> others) {
    Set<String> common = new HashSet<>(listNames(profile));
    others.forEach(member -> common.retainAll(listNames(member.profile())));
    return listNames(profile).stream().filter(common::contains).toList();
  }

  /** Returns the common protocol that most members prefer. {@code members} is not empty. */
  static String selectProtocol(Collection<Member> members) {
    List<String> candidates =
        listCommonNames(members.iterator().next().profile(), members.stream());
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
          byte[] name = new byte[Short.toUnsignedInt(source.getShort())];
          source.get(name);
          topicNames.add(new String(name, UTF_8));
        }
      }
    } catch (BufferUnderflowException _) {
      return null;
    }
    return topicNames;
  }
}
