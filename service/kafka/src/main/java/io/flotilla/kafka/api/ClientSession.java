package io.flotilla.kafka.api;

import io.flotilla.kafka.network.Connection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The state of one connection that the handlers of all APIs share. */
public final class ClientSession {

  /** More than an admin tool needs to describe an outage. */
  private static final int MAX_FAILED_DISCOVERY_COUNT = 3;

  private static final AtomicLong SESSION_COUNTER = new AtomicLong();

  /** Positive, and higher for each later connection to this node. */
  public final long ordinal = SESSION_COUNTER.incrementAndGet();

  public final Connection connection;
  public final ClientProfile profile;
  public final ConnectionPolicy policy;
  public final RequestMemory memory;
  public final FetchedRanges fetchedRanges = new FetchedRanges();
  public final OmittedBrokers omittedBrokers = new OmittedBrokers();
  final int maxElementCount;

  public Authorizer authorizer = Authorizer.ALLOW_ALL;

  /** Returns whether a request that has waited can continue. Null on a server without TLS. */
  public @Nullable BooleanSupplier accessCheck;

  /**
   * The users of at least this topology have admitted the latest request. 0 without authentication.
   */
  public long authorizingTopologyVersion;

  private int failedDiscoveryCount;

  public ClientSession(
      Connection connection, ClientProfile profile, Backend backend, ApiLimits limits) {
    this.profile = profile;
    policy = new ConnectionPolicy(connection, backend);
    this.connection = connection;
    memory = new RequestMemory(connection);
    maxElementCount = limits.getMaxElementCount();
    omittedBrokers.recordView(backend.getView(), System.nanoTime());
  }

  /**
   * Records a response that another node may be able to improve on. Stock clients repeat such a
   * request on the same connection for as long as it is open, so repeated failures close it.
   */
  public void recordFailedDiscovery() {
    if (++failedDiscoveryCount == MAX_FAILED_DISCOVERY_COUNT) {
      connection.closeAfterResponses();
    }
  }
}
