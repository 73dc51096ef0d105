package io.flotilla.node.cleaner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.CleanerStall;
import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.CleaningStep;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one pass over a partition on its leader. Each step reads a part of a segment, filters it
 * on the cleaner's thread and commits the result, and a pause follows. So the group's log has at
 * most one entry of the pass at a time.
 */
final class CleaningDriver {
  /** Is called once, at the end of the pass. */
  interface Callback {
    /**
     * {@code stall} is null if the pass has finished, or if the leader, the owner, the segments or
     * the settings have changed.
     */
    void handleEnd(@Nullable CleanerStall stall);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(CleaningDriver.class);

  /** Bounds what the cleaner adds to the WAL and the links of each replica. */
  private static final long MAX_OUTPUT_BYTES_PER_SECOND = 32 << 20;

  private static final long OVERLOAD_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  private final CleanerContext cleaner;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeTuning tuning;
  private final ClusterInfo clusterInfo;
  private final SegmentReads segmentReads;
  private final Topic topic;
  private final ServingGroup group;
  private final OwnedPartition partition;
  private final CleaningPlan plan;
  private final RecordFilter filter;
  private final MemberPacer pacer;
  private final Callback callback;
  private final long passId;
  private final long term;
  private final long maxOutputBytes;
  private final long startNanos;

  private List<SegmentInfo> inputs = List.of();
  private Set<SegmentInfo> batchKeepingInputs = Set.of();
  private int inputIndex;

  /** The end of the last segment with a mapped key or below the clean end. */
  private long inputEndOffset;

  /** Null between two outputs, and while an input is only searched for a record to remove. */
  private @Nullable SegmentId outputId;

  private long outputBytes;
  private long readBytes;
  private long writtenBytes;
  private long stepStartNanos;

  CleaningDriver(
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      ClusterInfo clusterInfo,
      SegmentReads segmentReads,
      CleanerContext cleaner,
      Topic topic,
      ServingGroup group,
      OwnedPartition partition,
      CleaningPlan plan,
      Callback callback) {
    this.cleaner = cleaner;
    this.scheduler = scheduler;
    this.random = random;
    this.tuning = tuning;
    this.clusterInfo = clusterInfo;
    this.segmentReads = segmentReads;
    this.topic = topic;
    this.group = group;
    this.partition = partition;
    this.plan = plan;
    this.callback = callback;
    long maxMapBytes = Math.min(tuning.store().bufferBytes() / 2, 2L * tuning.segmentBytes());
    filter = new RecordFilter(plan, cleaner.compressor(), maxMapBytes);
    pacer = new MemberPacer(scheduler, group.getReplica());
    passId = random.nextLong();
    term = group.getReplica().getTerm();
    maxOutputBytes =
        Math.min(tuning.segmentBytes(), topic.getLongSetting(TopicSetting.SEGMENT_BYTES));
    startNanos = scheduler.getNanoTime();
    stepStartNanos = startNanos;
  }

  void startPass() {
    commitStep(new CleaningStep.Begin(), () -> mapKeys(plan.dirtyOffsets().startOffset()));
  }

  private void mapKeys(long offset) {
    long cleanEndOffset = filter.getCleanEndOffset();
    if (Math.max(offset, partition.getStartOffset()) >= cleanEndOffset) {
      inputs =
          plan.inputs().stream().filter(input -> input.id().baseOffset() < cleanEndOffset).toList();
      inputEndOffset = inputs.isEmpty() ? 0 : inputs.getLast().endOffset();
      if (plan.lowSpace()) {
        measureInput(new LowSpaceSelection(tuning.reservedDiskBytes()), 0, 0);
      } else {
        beginInput();
      }
      return;
    }
    readBatches(
        offset,
        () -> mapKeys(offset),
        read ->
            runTask(
                () -> {
                  filter.mapKeys(read.batches());
                  return read.nextOffset();
                },
                nextOffset -> pause(0, () -> mapKeys(nextOffset))));
  }

  /** {@code keptBytes} is the size of the current input's output below {@code offset}. */
  private void measureInput(LowSpaceSelection selection, long offset, long keptBytes) {
    if (inputIndex == inputs.size()) {
      inputs = selection.listInputs();
      batchKeepingInputs = selection.getBatchKeepingInputs();
      inputIndex = 0;
      beginInput();
      return;
    }
    SegmentInfo input = inputs.get(inputIndex);
    if (Math.max(offset, partition.getStartOffset()) >= input.endOffset()
        || !selection.hasRoomFor(keptBytes)) {
      selection.addInput(input, keptBytes);
      inputIndex++;
      pause(0, () -> measureInput(selection, 0, 0));
    } else {
      filterBatches(
          Math.max(offset, input.id().baseOffset()),
          () -> measureInput(selection, offset, keptBytes),
          (result, nextOffset) -> {
            selection.recordRead(result);
            pause(
                0, () -> measureInput(selection, nextOffset, keptBytes + result.batches().length));
          });
    }
  }

  /** A large segment is rewritten only if it has a record to remove. Small ones are merged. */
  private void beginInput() {
    if (inputIndex == inputs.size()) {
      finishPass();
      return;
    }
    SegmentInfo input = inputs.get(inputIndex);
    if (outputId == null && (plan.lowSpace() || input.sizeBytes() < maxOutputBytes / 2)) {
      beginOutput(input);
    }
    filterInput(input.id().baseOffset());
  }

  /** The random branch gives the ID one content, whichever leaders and recoveries follow. */
  private void beginOutput(SegmentInfo input) {
    outputId =
        new SegmentId(partition.getPartitionId(), input.id().baseOffset(), random.nextLong())
            .toSparse();
    outputBytes = 0;
  }

  private void filterInput(long offset) {
    SegmentInfo input = inputs.get(inputIndex);
    long startOffset = partition.getStartOffset();
    if (outputId == null
        && input.id().baseOffset() < startOffset
        && startOffset < input.endOffset()) {
      beginOutput(input);
      filterInput(input.id().baseOffset());
    } else if (Math.max(offset, startOffset) >= input.endOffset()) {
      pause(0, () -> endInput(input));
    } else {
      filterBatches(offset, () -> filterInput(offset), this::writeOutput);
    }
  }

  /** {@code consumer} gets the result of one read, and the offset after it. */
  private void filterBatches(
      long offset, Runnable retry, ObjLongConsumer<RecordFilter.Result> consumer) {
    long startOffset = partition.getStartOffset();
    long lastOffset = inputEndOffset - 1;
    readBatches(
        offset,
        retry,
        read ->
            runTask(
                () -> filter.filterBatches(read.batches(), startOffset, lastOffset),
                result -> consumer.accept(result, read.nextOffset())));
  }

  private void writeOutput(RecordFilter.Result result, long nextOffset) {
    byte[] batches =
        outputBytes == 0
                && result.batches().length == 0
                && batchKeepingInputs.contains(inputs.get(inputIndex))
            ? result.firstInputBatch()
            : result.batches();
    int sizeBytes = batches.length;
    if (outputId == null && result.removed()) {
      SegmentInfo input = inputs.get(inputIndex);
      beginOutput(input);
      pause(0, () -> filterInput(input.id().baseOffset()));
    } else if (outputId == null || sizeBytes == 0) {
      pause(0, () -> filterInput(nextOffset));
    } else {
      outputBytes += sizeBytes;
      writtenBytes += sizeBytes;
      writeBatches(outputId, batches, 0, () -> filterInput(nextOffset));
    }
  }

  /** Only an entry of a single batch exceeds {@code maxEntryBytes}. */
  private void writeBatches(SegmentId id, byte[] batches, int position, Runnable nextStep) {
    int limit = position + RecordBatches.getSizeBytes(batches, position);
    while (limit < batches.length
        && limit - position + RecordBatches.getSizeBytes(batches, limit)
            <= tuning.maxEntryBytes()) {
      limit += RecordBatches.getSizeBytes(batches, limit);
    }
    int nextPosition = limit;
    commitStep(
        new CleaningStep.Write(id, Arrays.copyOfRange(batches, position, limit)),
        () ->
            pause(
                nextPosition - position,
                nextPosition == batches.length
                    ? nextStep
                    : () -> writeBatches(id, batches, nextPosition, nextStep)));
  }

  private void endInput(SegmentInfo input) {
    inputIndex++;
    if (outputId == null
        || outputBytes == 0
        || (!plan.lowSpace()
            && inputIndex < inputs.size()
            && outputBytes + inputs.get(inputIndex).sizeBytes() <= maxOutputBytes)) {
      beginInput();
      return;
    }
    var range = new OffsetRange(outputId.baseOffset(), input.getOffsetRange().endOffset());
    outputId = null;
    if (hasReadAllSegments(range)) {
      waitForAdmission(() -> replaceInputs(input));
    } else {
      abortPass(/* stall= */ null);
    }
  }

  /**
   * A replacement drops every segment in its range. With low space the inputs are not adjacent, and
   * an output that the start offset has emptied continues into the next one.
   */
  private boolean hasReadAllSegments(OffsetRange range) {
    Set<SegmentInfo> readInputs = new HashSet<>(inputs.subList(0, inputIndex));
    return partition.getClosedSegments().stream()
        .filter(segment -> segment.getOffsetRange().overlapsRange(range))
        .allMatch(readInputs::contains);
  }

  /** The local settings can be outdated, and a replacement cannot be undone. */
  private void replaceInputs(SegmentInfo lastInput) {
    cleaner
        .catalog()
        .refreshTopics(
            current -> {
              if (current && hasUnchangedSettings() && isLeadingOwner()) {
                commitAdmittedStep(createReplacement(lastInput), this::beginInput);
              } else {
                abortPass(/* stall= */ null);
              }
            });
  }

  private CleaningStep createReplacement(SegmentInfo lastInput) {
    long endOffset = lastInput.getOffsetRange().endOffset();
    if (cleaner.formatVersion().getAsInt() < CleanedOffsets.MIN_FORMAT_VERSION) {
      return new CleaningStep.Replace(endOffset, /* bounds= */ null, /* mergesAgeMarks= */ false);
    }
    return new CleaningStep.Replace(
        endOffset,
        new CleaningStep.PassBounds(
            inputEndOffset, plan.expiredTombstoneOffset(), partition.listResumeGapOffsets()),
        /* mergesAgeMarks= */ topic.getEffectiveRetention().maxAgeMillis() == Retention.UNLIMITED);
  }

  private boolean hasUnchangedSettings() {
    Topic listed = clusterInfo.findTopicOfPartition(partition.getPartitionId());
    return listed != null
        && listed.topicId().equals(topic.topicId())
        && listed.settings().equals(topic.settings());
  }

  private void finishPass() {
    if (outputId != null) {
      // The start offset has passed the last inputs, so nothing has replaced them.
      abortPass(/* stall= */ null);
      return;
    }
    if (plan.lowSpace()) {
      boolean stalled = inputs.isEmpty() && !group.getReplica().hasDiskSpace();
      abortPass(stalled ? CleanerStall.FULL_DISK : null);
      return;
    }
    Long uncleanedOffset = filter.findUncleanedBatchOffset();
    if (uncleanedOffset != null) {
      failPass(
          CleanerStall.OVERSIZED_OUTPUT,
          "The kept records of a batch exceed the size limit when compressed again: baseOffset="
              + uncleanedOffset);
      return;
    }
    var finish =
        new CleaningStep.Finish(
            filter.getCleanEndOffset(),
            plan.expiredTombstoneOffset(),
            filter.getTombstoneEndOffset());
    proposeStep(
        finish,
        applied -> {
          if (applied) {
            LOGGER.info(
                "Cleaned a partition: topic={} partitionId={} cleanEndOffset={} readBytes={} writtenBytes={} durationMs={}",
                topic.name(),
                partition.getPartitionId(),
                finish.cleanEndOffset(),
                readBytes,
                writtenBytes,
                NANOSECONDS.toMillis(scheduler.getNanoTime() - startNanos));
          }
          callback.handleEnd(/* stall= */ null);
        });
  }

  /** Reads from {@code offset}, or from the start offset if that is higher. */
  private void readBatches(long offset, Runnable retry, Consumer<ReadResult> consumer) {
    if (!isCurrent()) {
      abortPass(/* stall= */ null);
      return;
    }
    segmentReads.readBatches(
        group.getReplica(),
        partition,
        Math.max(offset, partition.getStartOffset()),
        tuning.maxEntryBytes(),
        read -> {
          switch (read.status()) {
            case DATA -> {
              readBytes += read.batches().length;
              consumer.accept(read);
            }
            case OVERLOADED -> scheduler.schedule(OVERLOAD_PAUSE_NANOS, retry);
            case MISSING, CORRUPT -> abortPass(CleanerStall.DAMAGED_SEGMENT);
          }
        });
  }

  private <T> void runTask(IoExecutor.IoTask<T> task, Consumer<T> consumer) {
    cleaner
        .executor()
        .<Runnable>submit(
            () -> {
              try {
                T result = task.run();
                return () -> consumer.accept(result);
              } catch (IOException | RuntimeException e) {
                // The codec libraries report invalid input with unchecked exceptions.
                return () -> failPass(CleanerStall.MALFORMED_BATCH, e.toString());
              }
            },
            Runnable::run);
  }

  /** Waits as long as the step has taken, so a busy disk, link or CPU slows the pass. */
  private void pause(int stepOutputBytes, Runnable nextStep) {
    long stepNanos = scheduler.getNanoTime() - stepStartNanos;
    long pauseNanos =
        Math.max(
            stepNanos, SECONDS.toNanos(stepOutputBytes) / MAX_OUTPUT_BYTES_PER_SECOND - stepNanos);
    scheduler.schedule(
        pauseNanos,
        () -> {
          stepStartNanos = scheduler.getNanoTime();
          nextStep.run();
        });
  }

  private void commitStep(CleaningStep step, Runnable nextStep) {
    waitForAdmission(() -> commitAdmittedStep(step, nextStep));
  }

  /** Runs {@code action} when the group has room for a step, unless the pass ends first. */
  private void waitForAdmission(Runnable action) {
    if (!isLeadingOwner()) {
      abortPass(/* stall= */ null);
    } else if (plan.lowSpace()
        ? cleaner.diskMonitor().isReserveExhausted()
        : !group.getReplica().hasDiskSpace()) {
      abortPass(CleanerStall.FULL_DISK);
    } else if (pacer.isMemberCatchingUp()) {
      abortPass(CleanerStall.MEMBER_BEHIND);
    } else if (pacer.isLastStepUnreplicated()) {
      scheduler.schedule(tuning.tickIntervalNanos(), () -> waitForAdmission(action));
    } else if (!group.getReplica().hasRoomForAppends()) {
      scheduler.schedule(OVERLOAD_PAUSE_NANOS, () -> waitForAdmission(action));
    } else {
      action.run();
    }
  }

  private void commitAdmittedStep(CleaningStep step, Runnable nextStep) {
    proposeStep(
        step,
        applied -> {
          if (applied && isCurrent()) {
            pacer.recordAppliedStep();
            nextStep.run();
          } else {
            abortPass(/* stall= */ null);
          }
        });
  }

  private void failPass(CleanerStall stall, String cause) {
    LOGGER.warn(
        "Cannot clean a partition: topic={} partitionId={} cause={}",
        topic.name(),
        partition.getPartitionId(),
        cause);
    abortPass(stall);
  }

  private void abortPass(@Nullable CleanerStall stall) {
    if (isCurrent()) {
      proposeStep(new CleaningStep.Abort(), _ -> {});
    }
    callback.handleEnd(stall);
  }

  private void proposeStep(CleaningStep step, Consumer<Boolean> resultHandler) {
    group
        .getReplica()
        .propose(
            new GroupCommand.CleanSegments(partition.getOwnership(), passId, step).encode(),
            resultHandler);
  }

  private boolean isCurrent() {
    return isLeadingOwner() && partition.isCleanedBy(passId);
  }

  private boolean isLeadingOwner() {
    return group.getReplica().isLeading()
        && group.getReplica().getTerm() == term
        && partition.equals(group.getState().findPartition(partition.getOwnership()));
  }
}
