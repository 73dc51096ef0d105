package io.flotilla.coordinator;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The deleted topics of members that were removed without LeaveGroup, for one loaded partition.
 * librdkafka sends no heartbeats while none of its topics exists, and returns as a new member. Not
 * replicated.
 */
final class PendingSubscriptions {
  static final int MAX_ENTRY_COUNT = 256;

  private record Entry(String groupId, String topicName) {}

  /** The oldest is first. */
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  void addTopic(String groupId, String topicName) {
    if (topicName.length() <= CoordinatorLimits.MAX_NAME_CHARACTERS) {
      entries.addLast(new Entry(groupId, topicName));
    }
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeFirst();
    }
  }

  /** Returns whether the group had {@code topicName}. */
  boolean removeTopic(String groupId, String topicName) {
    return entries.remove(new Entry(groupId, topicName));
  }

  void removeGroup(String groupId) {
    entries.removeIf(entry -> entry.groupId.equals(groupId));
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }
}
