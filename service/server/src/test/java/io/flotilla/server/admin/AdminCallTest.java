package io.flotilla.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AdminCallTest {
  @Test
  void topicRequestsWithoutSettingsHaveOnlyFieldsOfFormat3() {
    assertThat(
            encodeBody(new AdminRequest.CreateTopics("id", List.of("a"), 1, -1, -1, Map.of()))
                .propertyNames())
        .containsExactlyInAnyOrder(
            "request_id", "names", "partition_count", "retention_ms", "retention_bytes");
    assertThat(encodeBody(new AdminRequest.AlterTopic("a", 1L, null)).propertyNames())
        .containsExactlyInAnyOrder("name", "retention_ms", "retention_bytes");
  }

  @Test
  void topicRequestKeepsItsSettings() {
    JsonNode body = encodeBody(new AdminRequest.AlterTopic("a", null, null, Map.of("key", "1")));

    assertThat(body.at("/settings/key").asString()).isEqualTo("1");
  }

  private static JsonNode encodeBody(AdminRequest request) {
    return AdminJson.MAPPER.readTree(AdminCall.encodeRequest(request).body());
  }
}
