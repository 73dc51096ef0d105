package io.flotilla.common.log;

import java.util.function.IntSupplier;

/**
 * The client of one connection, which knows the real leaders and follows them.
 *
 * @param clientKey equal on all nodes for the connections of one client
 * @param followsHints whether an idempotent producer takes the route of an acknowledgment, and uses
 *     it when its requests in flight have ended
 * @param refreshesOnlyWithoutHint whether the route of an error cancels the refresh of the others
 * @param connectionCount of all clients of the node, which determines the period of a {@link
 *     Failover}
 * @param redirectListener runs when the connection's forwarding ends for all earlier failovers
 */
public record MigratingClient(
    long clientKey,
    boolean followsHints,
    boolean refreshesOnlyWithoutHint,
    IntSupplier connectionCount,
    Runnable redirectListener) {}
