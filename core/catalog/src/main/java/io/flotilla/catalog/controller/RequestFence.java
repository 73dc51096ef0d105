package io.flotilla.catalog.controller;

/**
 * The catalog leader's permission to run one request, which {@link RequestFences} issues and
 * checks. Both times are of that leader's monotonic clock.
 *
 * @param term the fence is void in any other term of the catalog
 * @param fenceId unique within {@code term}
 * @param senderWaitingNanos a time at which the request's sender was still waiting. The request
 *     cannot overwrite a later change
 */
public record RequestFence(long term, long fenceId, long issuedNanos, long senderWaitingNanos) {
  public RequestFence backdateSender(long durationNanos) {
    return new RequestFence(term, fenceId, issuedNanos, senderWaitingNanos - durationNanos);
  }
}
