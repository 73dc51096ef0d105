package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Issues and checks the {@link RequestFence}s of one term. A request proposes a command only soon
 * after its fence was issued, and only if no other request has changed the same subject since its
 * sender was known to wait. The log keeps the order of proposals, also across leaders.
 */
public final class RequestFences {
  /** The refusal of a fence that is too old or of another term. */
  public static final GroupResponse.Refused EXPIRED = new GroupResponse.Refused("expired");

  /** The refusal of a request for which {@link RecentChanges#deletesOnlyRecreatedTopics} holds. */
  public static final GroupResponse.Refused DESTRUCTIVE = new GroupResponse.Refused("destructive");

  /** The refusal of a request whose sender has lost its access. Any other names a subject. */
  public static final GroupResponse.Refused UNAUTHORIZED =
      new GroupResponse.Refused("unauthorized");

  static final long ADMISSION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Longer, because an operation or a recovery is planned from a survey of the nodes. */
  static final long PROPOSAL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Serves a request. It proposes only what {@code admitsCommand} accepts. */
  public interface Handler {
    void handleRequest(Predicate<CatalogCommand> admitsCommand, Consumer<GroupResponse> responder);
  }

  private final Scheduler scheduler;
  private final long term;
  private final RecentChanges recentChanges;
  private final CatalogState state;
  private final Set<RequestFence> runningFences = new HashSet<>();
  private long nextFenceId;

  RequestFences(Scheduler scheduler, long term, RecentChanges recentChanges, CatalogState state) {
    this.state = state;
    this.scheduler = scheduler;
    this.term = term;
    this.recentChanges = recentChanges;
  }

  public RequestFence issueFence() {
    long nowNanos = scheduler.getNanoTime();
    return new RequestFence(term, nextFenceId++, nowNanos, nowNanos);
  }

  /** Runs {@code handler} under {@code fence}, whose refusal replaces the handler's response. */
  public void runRequest(
      RequestFence fence,
      long abandonedNanos,
      BooleanSupplier isAuthorized,
      Handler handler,
      Consumer<GroupResponse> responder) {
    if (runningFences.contains(fence)) {
      // The refusal of this duplicate would overtake the response of a slow request.
      return;
    }
    if (isExpired(fence, ADMISSION_TIMEOUT_NANOS)) {
      responder.accept(EXPIRED);
      return;
    }
    if (!isAuthorized.getAsBoolean()) {
      responder.accept(UNAUTHORIZED);
      return;
    }
    runningFences.add(fence);
    var check = new CommandCheck(fence, abandonedNanos, isAuthorized);
    handler.handleRequest(
        check::tryAdmitCommand,
        response -> {
          runningFences.remove(fence);
          responder.accept(check.refusal == null ? response : check.refusal);
        });
  }

  private boolean isExpired(RequestFence fence, long timeoutNanos) {
    return fence.term() != term || scheduler.getNanoTime() - fence.issuedNanos() >= timeoutNanos;
  }

  private final class CommandCheck {
    private final RequestFence fence;
    private final long abandonedNanos;
    private final BooleanSupplier isAuthorized;
    private GroupResponse.@Nullable Refused refusal;

    CommandCheck(RequestFence fence, long abandonedNanos, BooleanSupplier isAuthorized) {
      this.abandonedNanos = abandonedNanos;
      this.fence = fence;
      this.isAuthorized = isAuthorized;
    }

    boolean tryAdmitCommand(CatalogCommand command) {
      String subject = recentChanges.findConflict(command, fence.senderWaitingNanos());
      if (subject != null) {
        refusal = new GroupResponse.Refused(subject);
      } else if (abandonedNanos > 0
          && recentChanges.deletesOnlyRecreatedTopics(
              command, fence.issuedNanos() - abandonedNanos, state::findTopic)) {
        refusal = DESTRUCTIVE;
      } else if (isExpired(fence, PROPOSAL_TIMEOUT_NANOS)) {
        refusal = EXPIRED;
      } else if (!isAuthorized.getAsBoolean()) {
        refusal = UNAUTHORIZED;
      } else {
        recentChanges.recordDeletions(command, state::findTopic);
        recentChanges.recordCommand(command);
        return true;
      }
      return false;
    }
  }
}
