package io.flotilla.common.quota;

/**
 * The connections with equal values are one client, which gets one share of a node.
 *
 * @param user {@link #ANONYMOUS} without authentication
 * @param clientId of the connection's first request
 * @param address the IP address, without a port
 */
public record ClientIdentity(String user, String clientId, String address) {
  /** As in Kafka. */
  public static final String ANONYMOUS = "ANONYMOUS";

  /** A longer client ID is truncated. */
  public static final int MAX_CLIENT_ID_BYTES = 255;
}
