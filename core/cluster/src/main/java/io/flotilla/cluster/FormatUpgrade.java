package io.flotilla.cluster;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Endpoint.Empty;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Release;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's format version, in three rounds that every node must answer. The first
 * changes nothing. After the second, an older release refuses each node's directory. Only the third
 * lets nodes use the version, which from then on also spreads with every frame.
 */
public final class FormatUpgrade {
  private record Target(int formatVersion) {}

  public static final Endpoint<Empty, Release> GET_RELEASE =
      Endpoint.create("get-release", Lane.CONTROL, Empty.class, Release.class);

  private static final Endpoint<Target, Release> REQUIRE =
      Endpoint.create("require-format", Lane.CONTROL, Target.class, Release.class);
  private static final Endpoint<Target, Release> ACTIVATE =
      Endpoint.create("activate-format", Lane.CONTROL, Target.class, Release.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrade.class);

  private final ClusterContext context;
  private final IdentityStore identity;

  FormatUpgrade(ClusterContext context, IdentityStore identity) {
    this.context = context;
    this.identity = identity;
    Messenger messenger = context.messenger();
    messenger.raiseFormatVersion(identity.getFormatVersion());
    messenger.addFormatVersionListener(this::saveFormatVersion);
    messenger.serve(GET_RELEASE, (_, _, responder) -> responder.accept(Release.CURRENT));
    messenger.serve(
        REQUIRE,
        (_, target, responder) -> {
          // A rollback can have followed the first round.
          if (target.formatVersion <= FormatVersion.LATEST) {
            identity.requireFormatVersion(
                target.formatVersion, () -> responder.accept(Release.CURRENT));
          }
        });
    messenger.serve(
        ACTIVATE,
        (_, target, responder) -> {
          messenger.raiseFormatVersion(target.formatVersion);
          identity.waitForWrites(() -> responder.accept(Release.CURRENT));
        });
  }

  /**
   * Raises the version to the latest one. {@code callback} gets those of {@code nodeIds} that
   * prevented it, because they did not answer or do not support it. A repetition completes it.
   *
   * @param confirmation runs its argument unless the first change is to be omitted
   */
  public void raiseVersion(
      List<Integer> nodeIds, Consumer<Runnable> confirmation, Consumer<List<Integer>> callback) {
    var target = new Target(FormatVersion.LATEST);
    Runnable activate =
        () -> runRound(nodeIds, ACTIVATE, target, callback, () -> callback.accept(List.of()));
    Runnable require = () -> runRound(nodeIds, REQUIRE, target, callback, activate);
    runRound(nodeIds, GET_RELEASE, new Empty(), callback, () -> confirmation.accept(require));
  }

  private <Q> void runRound(
      List<Integer> nodeIds,
      Endpoint<Q, Release> endpoint,
      Q request,
      Consumer<List<Integer>> onFailure,
      Runnable onSuccess) {
    context
        .messenger()
        .callAll(
            nodeIds,
            endpoint,
            request,
            context.tuning().bulkTimeoutNanos(),
            releases -> {
              releases.values().removeIf(release -> release.formatVersion() < FormatVersion.LATEST);
              List<Integer> failedIds =
                  nodeIds.stream().filter(id -> !releases.containsKey(id)).toList();
              if (failedIds.isEmpty()) {
                onSuccess.run();
              } else {
                onFailure.accept(failedIds);
              }
            });
  }

  private void saveFormatVersion(int formatVersion) {
    LOGGER.info("Format version raised: formatVersion={}", formatVersion);
    identity.saveFormatVersion(formatVersion);
  }
}
