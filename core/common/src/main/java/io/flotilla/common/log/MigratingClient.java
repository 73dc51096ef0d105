package io.flotilla.common.log;

/**
 * The client of one connection, which knows the real leaders and follows them.
 *
 * @param clientKey equal on all nodes for the connections of one client
 * @param followsHints whether an idempotent producer takes the route of an acknowledgment, and uses
 *     it when its requests in flight have ended
 */
public record MigratingClient(long clientKey, boolean followsHints) {}
