package io.flotilla.kafka.produce;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.api.ClientProfile;
import io.flotilla.kafka.api.TopicLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the error codes of one connection to what its client does with them. It takes the appends
 * in the order of their responses, and is confined to the event loop.
 */
final class ProduceErrors {
  /**
   * Further partitions count as having no history. Acknowledgments take at most half of the
   * entries.
   */
  private static final int MAX_HISTORY_COUNT = 2048;

  /**
   * librdkafka's own code for a delivery timeout. No other code fails just one batch and reports
   * its records as possibly persisted.
   */
  private static final short MESSAGE_TIMED_OUT = -192;

  private static final int NO_SEQUENCE = -1;

  /** An idempotent producer has at most this many batches of a partition in flight. */
  private static final int MAX_DEFERRED_COUNT = 5;

  /** Has the name, because a client keeps its sequences when a topic is recreated. */
  private record Key(String topicName, int partitionIndex, long producerId) {}

  /** The latest responses to one producer epoch for one partition. */
  private static final class History {
    final short producerEpoch;

    /** The route at the latest response, if that was an acknowledgment of the local leader. */
    @Nullable Route acknowledgedRoute;

    /** {@link ClusterView#getNextPartitionId} at the latest response. */
    int nextPartitionId;

    /** The sequence behind the latest batch, if the client will retry it or a predecessor. */
    int withheldSequence = NO_SEQUENCE;

    /** The first sequences of the latest batches whose permanent refusals are deferred. */
    List<Integer> deferredSequences = List.of();

    /** The partition in which every outcome since {@link #gapStartNanos} was a sequence gap. */
    int gapPartitionId = TopicLookup.NO_PARTITION;

    long gapStartNanos;

    /** The lowest first sequence in that gap. */
    int gapSequence;

    /**
     * Whether that batch has had the gap twice. Each round of retries begins with the oldest
     * unacknowledged batch, so it is that one.
     */
    boolean gapRepeated;

    /** Whether the gap has had its first timeout, which leaves time for an attempt to resume. */
    boolean gapExtended;

    History(short producerEpoch) {
      this.producerEpoch = producerEpoch;
    }

    boolean hasFailure() {
      return withheldSequence != NO_SEQUENCE
          || !deferredSequences.isEmpty()
          || gapPartitionId != TopicLookup.NO_PARTITION;
    }
  }

  private final ClientProfile profile;
  private final long gapTimeoutNanos;
  private final Supplier<ClusterView> views;
  private final int localNodeId;
  private final Map<Key, History> histories = new HashMap<>();

  /** Whether kafkajs without idempotence has sent several records in one request. */
  private boolean multipleRecordsSeen;

  /** Whether a resumable append has had a gap. Until then, a request needs no lookup. */
  private boolean hasResumableGap;

  ProduceErrors(
      ClientProfile profile, long gapTimeoutNanos, Supplier<ClusterView> views, int localNodeId) {
    this.profile = profile;
    this.gapTimeoutNanos = gapTimeoutNanos;
    this.views = views;
    this.localNodeId = localNodeId;
  }

  /** Takes the possibly malformed appends of a request before their validation. */
  void assignTraits(ProducerTraits traits, short version, List<PartitionAppend> appends) {
    boolean resumable = profile.failsAtSequenceGap(version);
    for (int i = 0; i < appends.size(); i++) {
      PartitionAppend append = appends.get(i);
      append.resumable = resumable;
      append.traits =
          hasResumableGap && beginsLastingGap(append) ? traits.markOldestUnacknowledged() : traits;
    }
  }

  private boolean beginsLastingGap(PartitionAppend append) {
    History history =
        histories.get(new Key(append.topicName, append.partitionIndex, append.producerId));
    return history != null
        && (history.gapExtended
            || (history.gapRepeated
                && System.nanoTime() - history.gapStartNanos >= gapTimeoutNanos))
        && history.gapPartitionId != TopicLookup.NO_PARTITION
        && history.producerEpoch == append.producerEpoch
        && history.gapSequence == append.baseSequence;
  }

  /** With {@code deferringRefusals}, a permanent refusal is reported only at the batch's retry. */
  void adaptError(PartitionAppend append, boolean deferringRefusals, long nowNanos) {
    if (append.producerId <= RecordBatches.NO_PRODUCER_ID
        || (histories.isEmpty() && !append.hasError() && !profile.stopsAtSequenceGap())) {
      return;
    }
    var key = new Key(append.topicName, append.partitionIndex, append.producerId);
    History history = histories.remove(key);
    if (history == null || history.producerEpoch != append.producerEpoch) {
      history = new History(append.producerEpoch);
    }
    if (append.submitted) {
      adaptSequenceError(append, history, nowNanos);
    } else {
      history.gapPartitionId = TopicLookup.NO_PARTITION;
      if (deferringRefusals) {
        deferRefusal(append, history);
      }
    }
    if (profile.canInferAcknowledgments()
        && (append.submitted || TopicLookup.isValidName(append.topicName))) {
      withholdAcknowledgment(append, history);
    }
    if (profile.stopsAtSequenceGap()) {
      replaceFatalError(append, history);
    }
    if (history.hasFailure()
        ? histories.size() < MAX_HISTORY_COUNT
        : history.acknowledgedRoute != null && histories.size() < MAX_HISTORY_COUNT / 2) {
      histories.put(key, history);
    }
  }

  /**
   * A gap usually follows a refused batch that the client is about to resend. On
   * OUT_OF_ORDER_SEQUENCE_NUMBER, clients instead start a new producer epoch and can store an
   * earlier batch twice. So a gap gets that code only after the timeout, or after a conflict, which
   * no retry resolves. If the client would fail records at it, the leader first gets an attempt to
   * resume the producer, whose batches can be deleted.
   */
  private void adaptSequenceError(PartitionAppend append, History history, long nowNanos) {
    switch (append.outcome) {
      case SEQUENCE_CONFLICT -> {
        history.gapPartitionId = append.partitionId;
        history.gapStartNanos = nowNanos - gapTimeoutNanos;
        history.gapSequence = NO_SEQUENCE;
        history.gapExtended = true;
        append.errorMessage =
            "Another batch of producerId=%d has used these sequences".formatted(append.producerId);
      }
      case SEQUENCE_GAP -> {
        if (recordGap(append, history, nowNanos)) {
          append.error = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
        }
        append.errorMessage =
            "An earlier batch of producerId=%d is missing".formatted(append.producerId);
      }
      default -> history.gapPartitionId = TopicLookup.NO_PARTITION;
    }
  }

  /** Returns whether the gap is permanent. */
  private boolean recordGap(PartitionAppend append, History history, long nowNanos) {
    if (history.gapPartitionId != append.partitionId) {
      history.gapPartitionId = append.partitionId;
      history.gapStartNanos = nowNanos;
      history.gapSequence = append.baseSequence;
      history.gapRepeated = false;
      history.gapExtended = false;
      hasResumableGap |= append.resumable;
      return false;
    }
    if (append.traits.oldestUnacknowledged()) {
      history.gapStartNanos = nowNanos - gapTimeoutNanos;
      history.gapExtended = true;
    } else if (RecordBatches.subtractSequences(append.baseSequence, history.gapSequence) <= 0) {
      history.gapRepeated = append.baseSequence == history.gapSequence;
      history.gapSequence = append.baseSequence;
    }
    boolean timedOut = nowNanos - history.gapStartNanos >= gapTimeoutNanos;
    if (timedOut && append.resumable && !history.gapExtended) {
      history.gapStartNanos = nowNanos;
      history.gapExtended = true;
      return false;
    }
    return timedOut;
  }

  /**
   * Fails the batches that were pipelined behind one with a retriable error. The client would
   * report the failed batch as stored, without an offset. Instead it retries all of them, and each
   * gets its offset. Such a batch continues the sequences of its predecessor on the connection, and
   * the network can delay it for any time.
   */
  private static void withholdAcknowledgment(PartitionAppend append, History history) {
    boolean followsFailure =
        history.withheldSequence != NO_SEQUENCE && append.baseSequence == history.withheldSequence;
    if (followsFailure && !append.hasError()) {
      append.error = Errors.REQUEST_TIMED_OUT;
      append.errorMessage =
          "An earlier batch of producerId=%d needs a retry".formatted(append.producerId);
      append.baseOffset = -1;
    }
    history.withheldSequence =
        followsFailure || append.hasRetriableError()
            ? (append.baseSequence + append.recordCount) & Integer.MAX_VALUE
            : NO_SEQUENCE;
  }

  /**
   * After a permanent error, the Java producer raises its epoch and renumbers the partition's
   * unacknowledged batches, which can be stored already. It repeats a batch only when all earlier
   * ones are acknowledged, so the error is safe then.
   */
  private void deferRefusal(PartitionAppend append, History history) {
    boolean isSplit =
        append.error == Errors.MESSAGE_TOO_LARGE
            && append.recordCount > 1
            && profile.splitsBatches();
    if (append.baseSequence <= 0 || append.hasRetriableError() || isSplit) {
      return;
    }
    List<Integer> sequences = new ArrayList<>(history.deferredSequences);
    history.deferredSequences = sequences;
    boolean isRetry = sequences.remove(Integer.valueOf(append.baseSequence));
    if (!isRetry
        && histories.size() < MAX_HISTORY_COUNT
        && TopicLookup.isValidName(append.topicName)) {
      if (sequences.size() == MAX_DEFERRED_COUNT) {
        sequences.removeFirst();
      }
      sequences.add(append.baseSequence);
      append.errorMessage =
          "A retry will fail with %s: %s".formatted(append.error, append.errorMessage);
      append.error = Errors.NOT_ENOUGH_REPLICAS;
    }
  }

  /**
   * Handles a gap that no retry closes, such as that in a recreated topic. UNKNOWN_PRODUCER_ID
   * makes librdkafka send the batch again in a new epoch, but stops it if that batch has failed
   * before, even with a redirect from another node.
   */
  private void replaceFatalError(PartitionAppend append, History history) {
    ClusterView view = views.get();
    boolean firstAttempt = append.hasError() && hasKeptLeader(append, history, view);
    history.acknowledgedRoute = append.hasError() ? null : findLocalRoute(view, append.partitionId);
    history.nextPartitionId = view.getNextPartitionId();
    boolean gap = append.outcome == LogError.SEQUENCE_GAP;
    if (append.outcome == LogError.POSSIBLE_DUPLICATE
        || (append.outcome == LogError.UNKNOWN_PRODUCER && !firstAttempt)) {
      append.clientSpecificErrorCode = MESSAGE_TIMED_OUT;
    } else if (gap && firstAttempt) {
      append.error = Errors.UNKNOWN_PRODUCER_ID;
    } else if (gap && append.error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      // The client fails this batch, and continues in a new epoch.
      append.error = Errors.UNKNOWN_SERVER_ERROR;
    }
  }

  /**
   * Returns whether the client can have known no other leader since the latest acknowledgment. A
   * deleted partition keeps its route. Its successor must be in the first topic that was created
   * since, because another one can have had the same name.
   */
  private boolean hasKeptLeader(PartitionAppend append, History history, ClusterView view) {
    Route route = history.acknowledgedRoute;
    return route != null
        && route.equals(view.findRoute(route.partitionId()))
        && (append.partitionId == route.partitionId()
            || (append.partitionId == history.nextPartitionId + append.partitionIndex
                && findLocalRoute(view, append.partitionId) != null
                && !view.hasChangedLeader(append.partitionId)));
  }

  private @Nullable Route findLocalRoute(ClusterView view, int partitionId) {
    Route route = view.findRoute(partitionId);
    return route != null && route.leaderNodeId() == localNodeId ? route : null;
  }

  /** Takes the appends of a forwarded request before their validation. */
  void recordRequest(List<PartitionAppend> appends) {
    byte[] batch = appends.getFirst().batch;
    multipleRecordsSeen |=
        ClientProfile.isPlainKafkajsBatch(batch)
            && (appends.size() > 1 || RecordBatches.getRecordCount(batch, 0) > 1);
  }

  /**
   * Fails a call that kafkajs can have split between nodes, because its retry could succeed without
   * the failed records. A call with one record is safe.
   */
  void failSplitCall(List<PartitionAppend> appends) {
    for (PartitionAppend append : appends) {
      // No node would take an append for an unknown partition, so the client must refresh.
      if (multipleRecordsSeen
          && append.hasRetriableError()
          && append.error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
        append.error = Errors.UNKNOWN_SERVER_ERROR;
      }
    }
  }
}
