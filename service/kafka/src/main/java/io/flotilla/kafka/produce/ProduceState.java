package io.flotilla.kafka.produce;

import io.flotilla.common.log.LogService;
import io.flotilla.kafka.api.ApiLimits;
import org.jspecify.annotations.Nullable;

/** What the Produce requests of one connection share. */
final class ProduceState {
  final SequenceGapTracker sequenceGaps;
  final RefusalTracker refusals = new RefusalTracker();
  final AcknowledgmentOrder acknowledgments = new AcknowledgmentOrder();
  final KafkajsErrors kafkajsErrors = new KafkajsErrors();
  final LibrdkafkaGapErrors gapErrors = new LibrdkafkaGapErrors();

  /** Confined to the node thread. Null until an append may be forwarded. */
  LogService.@Nullable Appender forwardingAppender;

  ProduceState(ApiLimits limits) {
    sequenceGaps = new SequenceGapTracker(limits.sequenceGapTimeout().toNanos());
  }
}
