package io.flotilla.common.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.security.AccessPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes {@link BackupRequest}s on the node thread. The caller has validated their batches. */
public record BackupService(
    LogService log,
    ConsumerGroupService groups,
    TopicService topics,
    Supplier<ClusterView> clusterViews) {
  public void executeRequest(BackupRequest request, Consumer<BackupResponse> callback) {
    String error = findError(request);
    if (error != null) {
      // A node without a topology does not know the format version yet.
      callback.accept(
          new BackupResponse.Failure(
              /* retriable= */ clusterViews.get().findAccessPolicy() == null, error));
      return;
    }
    switch (request) {
      case BackupRequest.ReadCatalog _ ->
          topics.refreshTopics(
              current ->
                  callback.accept(
                      current
                          ? describeCatalog()
                          : new BackupResponse.Failure(
                              /* retriable= */ true, "the catalog did not answer")));
      case BackupRequest.ListRoutes _ -> callback.accept(listRoutes());
      case BackupRequest.ReadBounds read -> readBounds(read.partitionIds(), callback);
      case BackupRequest.ReadBatches read -> readBatches(read.positions(), callback);
      case BackupRequest.ListGroups list ->
          groups.listGroupIds(
              list.partitionIndex(),
              result -> callback.accept(convertResult(result, BackupResponse.GroupIds::new)));
      case BackupRequest.ReadOffsets read ->
          groups.fetchOffsets(
              read.groupId(),
              null,
              result -> callback.accept(convertResult(result, BackupResponse.Offsets::new)));
      case BackupRequest.CreateTopics create -> createTopics(create.topics(), callback);
      case BackupRequest.ImportBatches batches ->
          log.importBatches(
              batches.imports(), results -> callback.accept(new BackupResponse.Imported(results)));
      case BackupRequest.ImportOffsets offsets ->
          groups.importOffsets(
              offsets.groupId(),
              offsets.offsets(),
              outcome ->
                  callback.accept(
                      outcome == GroupError.NONE
                          ? new BackupResponse.Completed()
                          : convertError(outcome)));
      case BackupRequest.PublishTopics publish -> publishTopics(publish, callback);
      case BackupRequest.MirrorTopics mirror -> changeTopics(mirror.changes(), callback);
      case BackupRequest.MirrorOffsets mirror ->
          groups.mirrorOffsets(
              mirror.groupId(),
              mirror.expectedOffsets(),
              mirror.offsets(),
              result -> callback.accept(convertResult(result, BackupResponse.Offsets::new)));
    }
  }

  private @Nullable String findError(BackupRequest request) {
    int maxCount = BackupRequest.MAX_PARTITION_COUNT;
    return switch (request) {
      case BackupRequest.ReadBounds read ->
          findRangeError("partitionCount", read.partitionIds().size(), maxCount);
      case BackupRequest.ReadBatches read ->
          findRangeError("positionCount", read.positions().size(), maxCount);
      case BackupRequest.ImportBatches batches ->
          findRangeError("importCount", batches.imports().size(), maxCount);
      case BackupRequest.ListGroups list ->
          findRangeError("partitionIndex", list.partitionIndex(), OffsetsTopic.PARTITION_COUNT - 1);
      case BackupRequest _ when request.changesCatalog() && !topics.supportsImports() ->
          "a restore or a mirror needs format version %d; run 'flotilla upgrade finish' first"
              .formatted(TopicImport.MIN_FORMAT_VERSION);
      case BackupRequest.MirrorTopics mirror -> findMirrorError(mirror.changes());
      default -> null;
    };
  }

  private static @Nullable String findMirrorError(List<TopicChange> changes) {
    for (TopicChange change : changes) {
      String error =
          change.topicId() != null && change.action() instanceof TopicChange.Mirror mirror
              ? TopicSetting.findError(mirror.configuration().settings())
              : "a mirror cannot request " + change;
      if (error != null) {
        return error;
      }
    }
    return null;
  }

  private static @Nullable String findRangeError(String name, int value, int maxValue) {
    return value >= 0 && value <= maxValue
        ? null
        : "%s=%d is not from 0 to %d".formatted(name, value, maxValue);
  }

  private BackupResponse describeCatalog() {
    ClusterView view = clusterViews.get();
    AccessPolicy policy = view.findAccessPolicy();
    return policy == null
        ? new BackupResponse.Failure(/* retriable= */ true, "the node has not received the users")
        : new BackupResponse.Catalog(view.getClusterId(), listTopics(view), policy);
  }

  private static List<Topic> listTopics(ClusterView view) {
    return Stream.concat(
            view.getTopics().values().stream(), view.getUnpublishedTopics().values().stream())
        .toList();
  }

  private BackupResponse listRoutes() {
    ClusterView view = clusterViews.get();
    Map<Integer, Integer> leaderIds = new LinkedHashMap<>();
    for (Topic topic : listTopics(view)) {
      for (int partitionId : topic.partitionIds()) {
        Route route = view.findRoute(partitionId);
        if (route != null) {
          leaderIds.put(partitionId, route.leaderNodeId());
        }
      }
    }
    return new BackupResponse.Routes(view.getBrokers(), leaderIds);
  }

  /** A read beyond the end reports the bounds. */
  private void readBounds(List<Integer> partitionIds, Consumer<BackupResponse> callback) {
    readBatches(
        partitionIds.stream().map(id -> new BackupRequest.Position(id, Long.MAX_VALUE, 0)).toList(),
        callback);
  }

  private void readBatches(
      List<BackupRequest.Position> positions, Consumer<BackupResponse> callback) {
    Set<Integer> importedBoundsIds =
        positions.stream()
            .filter(BackupRequest.Position::readsImportedBounds)
            .map(BackupRequest.Position::partitionId)
            .collect(Collectors.toSet());
    LogReader reader = log.openReader();
    positions.forEach(
        position ->
            reader.setPosition(
                position.partitionId(),
                position.offset(),
                position.maxBytes(),
                LogService.ANY_LEADER_EPOCH));
    reader.poll(
        /* minBytes= */ 0,
        BackupRequest.MAX_BATCH_BYTES,
        /* maxWaitNanos= */ 0,
        results -> {
          reader.close();
          callback.accept(
              new BackupResponse.Partitions(
                  results.stream()
                      .filter(
                          data ->
                              data.error() == LogError.NONE
                                  || data.error() == LogError.OFFSET_OUT_OF_RANGE)
                      .flatMap(data -> Stream.ofNullable(addState(data, importedBoundsIds)))
                      .toList()));
        });
  }

  /** Returns null if the node has ceased to lead the partition during the read. */
  private BackupResponse.@Nullable PartitionData addState(
      LogReader.PartitionData data, Set<Integer> importedBoundsIds) {
    LogService.CleanerState state = log.findCleanerState(data.partitionId());
    return state == null
        ? null
        : new BackupResponse.PartitionData(
            data.partitionId(),
            data.startOffset(),
            data.endOffset(),
            data.batches(),
            state.offsets(),
            importedBoundsIds.contains(data.partitionId())
                ? log.findImportedBounds(data.partitionId())
                : null);
  }

  private void createTopics(
      List<TopicService.NewTopic> newTopics, Consumer<BackupResponse> callback) {
    topics.createTopics(
        newTopics,
        /* validateOnly= */ false,
        results ->
            callback.accept(
                results.stream()
                    .filter(
                        result ->
                            result.outcome() != TopicService.Outcome.CREATED
                                && result.outcome() != TopicService.Outcome.ALREADY_EXISTS)
                    .<BackupResponse>map(
                        result ->
                            new BackupResponse.Failure(
                                result.outcome() == TopicService.Outcome.UNAVAILABLE,
                                result.message()))
                    .findFirst()
                    .orElseGet(BackupResponse.Completed::new)));
  }

  private void publishTopics(
      BackupRequest.PublishTopics request, Consumer<BackupResponse> callback) {
    List<TopicChange> changes = new ArrayList<>();
    var action = new TopicChange.Publish(request.maxEndOffset());
    request
        .topicIdsByName()
        .forEach((name, topicId) -> changes.add(new TopicChange(name, topicId, action)));
    changeTopics(changes, callback);
  }

  private void changeTopics(List<TopicChange> changes, Consumer<BackupResponse> callback) {
    topics.changeTopics(
        changes,
        /* validateOnly= */ false,
        results ->
            callback.accept(
                results.stream()
                    .filter(result -> result.outcome() != TopicChange.Outcome.APPLIED)
                    .<BackupResponse>map(
                        result ->
                            new BackupResponse.Failure(
                                result.outcome() == TopicChange.Outcome.UNAVAILABLE,
                                result.message()))
                    .findFirst()
                    .orElseGet(BackupResponse.Completed::new)));
  }

  private static <T> BackupResponse convertResult(
      GroupResult<T> result, Function<T, BackupResponse> converter) {
    return result.error() == GroupError.NONE
        ? converter.apply(requireNonNull(result.value()))
        : convertError(result.error());
  }

  private static BackupResponse convertError(GroupError error) {
    return new BackupResponse.Failure(
        error == GroupError.NOT_COORDINATOR || error == GroupError.COORDINATOR_LOAD_IN_PROGRESS,
        "the coordinator of a consumer group answered " + error);
  }
}
