package io.flotilla.common.quota;

/**
 * The recent rates of one client, or of several.
 *
 * @param throttledPerSecond the responses that had a throttle time
 */
public record ClientUsage(
    ClientIdentity client,
    int connectionCount,
    double requestsPerSecond,
    double producedBytesPerSecond,
    double fetchedBytesPerSecond,
    double throttledPerSecond) {
  public ClientUsage withClient(ClientIdentity identity) {
    return new ClientUsage(
        identity,
        connectionCount,
        requestsPerSecond,
        producedBytesPerSecond,
        fetchedBytesPerSecond,
        throttledPerSecond);
  }

  public ClientUsage addUsage(ClientUsage other) {
    return new ClientUsage(
        client,
        connectionCount + other.connectionCount,
        requestsPerSecond + other.requestsPerSecond,
        producedBytesPerSecond + other.producedBytesPerSecond,
        fetchedBytesPerSecond + other.fetchedBytesPerSecond,
        throttledPerSecond + other.throttledPerSecond);
  }
}
