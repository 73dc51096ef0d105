package io.flotilla.kafka.metadata;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Creates the topics that Metadata requests name, if the cluster allows it. */
final class TopicAutoCreator {
  /** Per event loop. Clients repeat their request, so further topics follow later. */
  private static final int MAX_PENDING_COUNT = 64;

  private final Backend backend;

  /** Confined to the node thread. */
  private final Set<String> pendingNames = new HashSet<>();

  TopicAutoCreator(Backend backend) {
    this.backend = backend;
  }

  /**
   * Passes {@code continuation} those of {@code absentNames} that will exist, without waiting for
   * them.
   */
  void createTopics(Request request, List<String> absentNames, Consumer<Set<String>> continuation) {
    if (absentNames.isEmpty()) {
      continuation.accept(Set.of());
      return;
    }
    request.<Long>callNode(
        callback ->
            callback.accept(backend.logService().getSetting(ClusterSetting.AUTO_CREATE_TOPICS)),
        enabled -> {
          Set<String> names =
              absentNames.stream()
                  .filter(
                      name ->
                          enabled == 1
                              && !name.equals(OffsetsTopic.NAME)
                              && request.isTopicAllowed(Permission.CREATE, name))
                  .collect(Collectors.toSet());
          if (names.isEmpty()) {
            continuation.accept(names);
          } else {
            createIfSenderWaits(request, names, () -> continuation.accept(names));
          }
        });
  }

  /** A request that its client has given up would bring back a topic that was deleted since. */
  private void createIfSenderWaits(Request request, Set<String> names, Runnable continuation) {
    RequestSender sender = request.getConnection().createSender(/* timeoutMillis= */ 0);
    request.<Boolean>callNode(
        callback ->
            sender.checkWaiting(
                waiting -> {
                  if (waiting) {
                    startCreations(names);
                  }
                  callback.accept(waiting);
                }),
        _ -> continuation.run());
  }

  private void startCreations(Set<String> names) {
    for (String name : names) {
      if (pendingNames.size() == MAX_PENDING_COUNT) {
        return;
      }
      if (pendingNames.add(name)) {
        backend
            .topicService()
            .createTopics(
                List.of(new TopicService.NewTopic(name, 1)),
                /* validateOnly= */ false,
                _ -> pendingNames.remove(name));
      }
    }
  }
}
