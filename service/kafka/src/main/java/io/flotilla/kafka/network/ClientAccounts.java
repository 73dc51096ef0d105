package io.flotilla.kafka.network;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.kafka.quota.QuotaTable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The clients of one event loop. An account outlives its last connection, so that a client that
 * reconnects keeps its usage and its debt.
 */
final class ClientAccounts {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_IDLE_COUNT = 1024;

  final QuotaTable quotaTable;
  int quotaVersion;

  /** The time of the last tick, which is precise enough for usage, and free to read. */
  long tickNanos = System.nanoTime();

  private final ConnectionGroup group;
  private final Map<ClientIdentity, ClientAccount> accounts = new HashMap<>();

  /** Oldest first. */
  private final SequencedSet<ClientAccount> idleAccounts = new LinkedHashSet<>();

  ClientAccounts(ConnectionGroup group, QuotaTable quotaTable) {
    this.group = group;
    this.quotaTable = quotaTable;
  }

  ClientAccount addConnection(ClientIdentity identity) {
    ClientAccount account =
        accounts.computeIfAbsent(identity, _ -> new ClientAccount(identity, group));
    account.connectionCount++;
    idleAccounts.remove(account);
    return account;
  }

  void removeConnection(ClientAccount account) {
    if (--account.connectionCount == 0) {
      account.lastCloseNanos = tickNanos;
      idleAccounts.add(account);
      if (idleAccounts.size() > MAX_IDLE_COUNT) {
        deleteAccount(idleAccounts.removeFirst());
      }
    }
  }

  int countConnectedClients() {
    return accounts.size() - idleAccounts.size();
  }

  void runTick() {
    tickNanos = System.nanoTime();
    quotaVersion = quotaTable.refreshQuotas();
    while (!idleAccounts.isEmpty()
        && tickNanos - idleAccounts.getFirst().lastCloseNanos >= IDLE_TIMEOUT_NANOS) {
      ClientAccount account = idleAccounts.removeFirst();
      if (account.hasDebt()) {
        account.lastCloseNanos = tickNanos;
        idleAccounts.add(account);
      } else {
        deleteAccount(account);
      }
    }
  }

  List<ClientUsage> listUsage() {
    return accounts.values().stream().map(ClientAccount::computeUsage).toList();
  }

  private void deleteAccount(ClientAccount account) {
    accounts.remove(account.identity);
    account.close();
  }
}
