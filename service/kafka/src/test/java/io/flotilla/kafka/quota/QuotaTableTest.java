package io.flotilla.kafka.quota;

import static io.flotilla.common.quota.QuotaKey.PRODUCER_BYTE_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.quota.QuotaEntity;
import io.flotilla.kafka.protocol.Api;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotaTableTest {
  private final List<Quota> quotas = new ArrayList<>();
  private final QuotaTable table = new QuotaTable(() -> List.copyOf(quotas));

  @Test
  void mostSpecificEntityApplies() {
    String[][] entities = {
      {"", "*"},
      {"", "app"},
      {"*", ""},
      {"*", "*"},
      {"*", "app"},
      {"alice", ""},
      {"alice", "*"},
      {"alice", "app"}
    };
    for (int i = 0; i < entities.length; i++) {
      addQuota(entities[i][0], entities[i][1], "", 1000.0 / (i + 1));
      ClientQuotas client = openQuotas("alice", "app", "10.0.0.1");
      client.chargeUnits(PRODUCER_BYTE_RATE, 100_000);
      assertThat(client.getDelayNanos(Api.PRODUCE) / 1e9)
          .isBetween(100.0 * i + 50, 100.0 * i + 100);
      assertThat(client.getDelayNanos(Api.FETCH)).isZero();
    }
  }

  @Test
  void absentComponentSharesAndDefaultSeparates() {
    addQuota("*", "", "", 1000);
    openQuotas("alice", "first", "10.0.0.1").chargeUnits(PRODUCER_BYTE_RATE, 100_000);
    assertThat(openQuotas("alice", "second", "10.0.0.2").getDelayNanos(Api.PRODUCE)).isPositive();
    assertThat(openQuotas("bob", "first", "10.0.0.1").getDelayNanos(Api.PRODUCE)).isZero();
  }

  @Test
  void addressQuotaAppliesInAddition() {
    addQuota("alice", "", "", 1e9);
    addQuota("", "", "10.0.0.1", 1000);
    openQuotas("alice", "app", "10.0.0.1").chargeUnits(PRODUCER_BYTE_RATE, 100_000);
    assertThat(openQuotas("bob", "other", "10.0.0.1").getDelayNanos(Api.PRODUCE)).isPositive();
    assertThat(openQuotas("alice", "app", "10.0.0.2").getDelayNanos(Api.PRODUCE)).isZero();
  }

  @Test
  void bucketEndsWithItsLastClient() {
    addQuota("alice", "", "", 1000);
    ClientQuotas first = openQuotas("alice", "app", "10.0.0.1");
    first.chargeUnits(PRODUCER_BYTE_RATE, 100_000);
    first.close();
    assertThat(openQuotas("alice", "app", "10.0.0.1").getDelayNanos(Api.PRODUCE)).isZero();
  }

  private void addQuota(String user, String clientId, String address, double rate) {
    quotas.add(new Quota(new QuotaEntity(user, clientId, address), PRODUCER_BYTE_RATE, rate));
    table.refreshQuotas();
  }

  private ClientQuotas openQuotas(String user, String clientId, String address) {
    return table.openQuotas(new ClientIdentity(user, clientId, address), System.nanoTime());
  }
}
