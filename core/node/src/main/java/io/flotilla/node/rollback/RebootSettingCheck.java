package io.flotilla.node.rollback;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.FormatUpgrade;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.schema.Release;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Compares the stored value of {@code auto_confirm_reboots} with those of a replica's voters,
 * because the disk can be a snapshot from before the setting was turned off.
 */
final class RebootSettingCheck {
  private static final Endpoint<Endpoint.Empty, Setting> ENDPOINT =
      Endpoint.create("get-reboot-setting", Lane.CONTROL, Endpoint.Empty.class, Setting.class);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** The format version of the first release that serves {@link #ENDPOINT}. */
  private static final int MIN_FORMAT_VERSION = 5;

  private record Setting(long directoryId, boolean autoConfirmReboots) {}

  private final Messenger messenger;
  private final BooleanSupplier storedValue;
  private final Set<LocalReplica> pendingReplicas = new HashSet<>();

  RebootSettingCheck(Messenger messenger, BooleanSupplier storedValue) {
    this.messenger = messenger;
    this.storedValue = storedValue;
  }

  void serveQueries(LongSupplier directoryId) {
    messenger.serve(
        ENDPOINT,
        (_, _, responder) ->
            responder.accept(new Setting(directoryId.getAsLong(), storedValue.getAsBoolean())));
  }

  /** Runs {@code callback} if a quorum answers, and it and this node have the setting on. */
  void runIfVotersAgree(LocalReplica replica, Runnable callback) {
    if (!storedValue.getAsBoolean() || !pendingReplicas.add(replica)) {
      return;
    }
    Configuration configuration = replica.getRaft().getConfiguration();
    collectValues(
        configuration.listVoters(),
        values -> {
          pendingReplicas.remove(replica);
          if (storedValue.getAsBoolean()
              && configuration.hasQuorum(values::containsKey)
              && !values.containsValue(false)) {
            callback.run();
          }
        });
  }

  /** A voter that runs an earlier release cannot tell its value, and counts as having it on. */
  private void collectValues(List<Member> voters, Consumer<Map<Member, Boolean>> callback) {
    List<Integer> nodeIds = voters.stream().map(Member::nodeId).distinct().toList();
    messenger.callAll(
        nodeIds,
        ENDPOINT,
        new Endpoint.Empty(),
        TIMEOUT_NANOS,
        settings ->
            messenger.callAll(
                messenger.getFormatVersion() < MIN_FORMAT_VERSION ? nodeIds : List.of(),
                FormatUpgrade.GET_RELEASE,
                new Endpoint.Empty(),
                TIMEOUT_NANOS,
                releases -> callback.accept(combineAnswers(voters, settings, releases))));
  }

  private static Map<Member, Boolean> combineAnswers(
      List<Member> voters, Map<Integer, Setting> settings, Map<Integer, Release> releases) {
    Map<Member, Boolean> values = new HashMap<>();
    for (Member voter : voters) {
      Setting setting = settings.get(voter.nodeId());
      Release release = releases.get(voter.nodeId());
      // A node that has started empty since does not know the setting.
      if (setting != null && setting.directoryId == voter.directoryId()) {
        values.put(voter, setting.autoConfirmReboots);
      } else if (release != null && release.formatVersion() < MIN_FORMAT_VERSION) {
        values.put(voter, true);
      }
    }
    return values;
  }
}
