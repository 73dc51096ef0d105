package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.common.quota.QuotaKey;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.quota.ClientQuotas;
import io.flotilla.kafka.quota.UsageMeter;
import io.flotilla.kafka.quota.UsageMeter.Counter;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the connections of one client share on one event loop. Confined to that loop. */
public final class ClientAccount {
  /** The bytes of requests and responses after which a client lets the loop serve the others. */
  private static final int TURN_BYTES = 512 * 1024;

  /** What the handling of a request counts as, so a turn has at most 64. */
  private static final int REQUEST_COST_BYTES = TURN_BYTES / 64;

  final ClientIdentity identity;
  final MemoryBudget incompleteRequestBudget;

  /** For requests other than Produce, which keep their frames while they wait for a budget. */
  final MemoryBudget controlFrameBudget;

  final MemoryBudget appendBudget;
  final MemoryBudget responseBudget;

  /** The size of the client's requests in the {@link AppendWindow}. */
  long windowBytes;

  int connectionCount;
  long lastCloseNanos;

  private final ConnectionGroup group;
  private final UsageMeter meter;

  /** By Produce, Fetch, and Metadata for all other APIs. */
  private @Nullable Map<Api, DelayGate> quotaGates;

  private @Nullable DelayGate turnGate;
  private ClientQuotas quotas = ClientQuotas.UNLIMITED;
  private int quotaVersion;
  private long turnBytes;

  /** Whether a task is running whose duration is charged, and since when it is uncharged. */
  private boolean measuring;

  private long measurementStartNanos;

  ClientAccount(ClientIdentity identity, ConnectionGroup group) {
    this.identity = identity;
    this.group = group;
    incompleteRequestBudget = new MemoryBudget(group.incompleteRequestBudget);
    controlFrameBudget = new MemoryBudget(group.controlFrameBudget);
    appendBudget = new MemoryBudget(group.appendBudget);
    responseBudget = new MemoryBudget(group.responseBudget);
    meter = new UsageMeter(System.nanoTime());
  }

  public ClientIdentity getIdentity() {
    return identity;
  }

  ClientQuotas getQuotas() {
    if (quotaVersion != group.accounts.quotaVersion) {
      quotaVersion = group.accounts.quotaVersion;
      ClientQuotas former = quotas;
      // In this order, a quota that has not changed keeps its debt.
      quotas = group.accounts.quotaTable.openQuotas(identity, System.nanoTime());
      former.close();
    }
    return quotas;
  }

  /** After returning false, it runs {@code waiter} when the client's quotas admit the request. */
  boolean tryPassQuotas(Api api, Runnable waiter) {
    if (quotaGates == null) {
      if (getQuotas().getDelayNanos(api) == 0) {
        return true;
      }
      quotaGates = new EnumMap<>(Api.class);
    }
    return quotaGates
        .computeIfAbsent(
            api == Api.PRODUCE || api == Api.FETCH ? api : Api.METADATA,
            kind -> new DelayGate(group.eventLoop, () -> getQuotas().getDelayNanos(kind), () -> {}))
        .tryPass(waiter);
  }

  /** After returning false, it runs {@code waiter} in a later turn of the client. */
  boolean tryUseTurn(Runnable waiter) {
    if (turnGate == null) {
      if (turnBytes < TURN_BYTES) {
        return true;
      }
      turnGate =
          new DelayGate(group.eventLoop, () -> turnBytes < TURN_BYTES ? 0 : 1, () -> turnBytes = 0);
    }
    return turnGate.tryPass(waiter);
  }

  void removeWaiter(Runnable waiter) {
    if (turnGate != null) {
      turnGate.removeWaiter(waiter);
    }
    if (quotaGates != null) {
      quotaGates.values().forEach(gate -> gate.removeWaiter(waiter));
    }
  }

  /** Runs {@code task}, and charges its duration if a quota limits that. */
  void runTask(Runnable task) {
    if (measuring || !getQuotas().isLimitingTime()) {
      task.run();
      return;
    }
    measuring = true;
    measurementStartNanos = System.nanoTime();
    try {
      task.run();
    } finally {
      chargeMeasuredTime();
      measuring = false;
    }
  }

  private void chargeMeasuredTime() {
    if (measuring) {
      long nowNanos = System.nanoTime();
      quotas.chargeUnits(QuotaKey.REQUEST_PERCENTAGE, nowNanos - measurementStartNanos);
      measurementStartNanos = nowNanos;
    }
  }

  void recordRequest(@Nullable Api api, int requestBytes) {
    addCount(Counter.REQUESTS, 1);
    quotas.chargeUnits(QuotaKey.REQUEST_RATE, 1);
    if (api == Api.PRODUCE) {
      quotas.chargeUnits(QuotaKey.PRODUCER_BYTE_RATE, requestBytes);
    } else {
      turnBytes += REQUEST_COST_BYTES + requestBytes;
    }
  }

  /** Counts the batches of a Produce request that are acknowledged. */
  public void recordProducedBytes(long batchBytes) {
    addCount(Counter.PRODUCED_BYTES, batchBytes);
  }

  /** Charges a response, and returns its {@code throttle_time_ms}. */
  public int recordResponse(Api api, int responseBytes) {
    turnBytes += responseBytes;
    if (api == Api.FETCH) {
      addCount(Counter.FETCHED_BYTES, responseBytes);
      quotas.chargeUnits(QuotaKey.CONSUMER_BYTE_RATE, responseBytes);
    }
    chargeMeasuredTime();
    int throttleMillis = (int) NANOSECONDS.toMillis(quotas.getDelayNanos(api));
    if (throttleMillis > 0) {
      addCount(Counter.THROTTLED_RESPONSES, 1);
    }
    return throttleMillis;
  }

  boolean hasDebt() {
    return getQuotas().getDelayNanos(Api.PRODUCE) > 0 || quotas.getDelayNanos(Api.FETCH) > 0;
  }

  ClientUsage computeUsage() {
    return meter.computeUsage(identity, connectionCount, System.nanoTime());
  }

  void close() {
    quotas.close();
    quotas = ClientQuotas.UNLIMITED;
  }

  private void addCount(Counter counter, long count) {
    meter.addCount(counter, count, group.accounts.tickNanos);
  }
}
