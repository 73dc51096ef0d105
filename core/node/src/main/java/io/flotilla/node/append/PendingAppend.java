package io.flotilla.node.append;

import io.flotilla.common.log.LogService;

/**
 * An append that waits for a leader.
 *
 * @param refused a group has refused it. Later appends may have passed it since, so it is answered
 *     with a route and never proposed again.
 */
record PendingAppend(
    byte[] batch, LogService.AppendCallback callback, boolean refused, long deadlineNanos) {}
