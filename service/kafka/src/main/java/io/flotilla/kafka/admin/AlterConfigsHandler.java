package io.flotilla.kafka.admin;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicChange;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** AlterConfigs and IncrementalAlterConfigs. Only the retention limits of a topic can change. */
public final class AlterConfigsHandler {
  private record Setting(String name, @Nullable String value, byte operation) {}

  private final Backend backend;

  public AlterConfigsHandler(Backend backend) {
    this.backend = backend;
  }

  /** AlterConfigs: a limit that the request omits returns to its default, unlimited. */
  public void handleReplacement(Request request) {
    AlterConfigsRequestData body = request.parseBody(AlterConfigsRequestData::new);
    var response = new AlterConfigsResponseData();
    var batch = new TopicChangeBatch(backend, request);
    for (var resource : body.resources()) {
      var result =
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      addChange(
          batch,
          resource.resourceType(),
          resource.resourceName(),
          resource.configs().stream()
              .map(
                  config ->
                      new Setting(
                          config.name(),
                          config.value(),
                          config.value() == null ? OpType.DELETE.id() : OpType.SET.id()))
              .toList(),
          Retention.UNLIMITED,
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    batch.submitChanges(body.validateOnly(), /* timeoutMillis= */ 0, response);
  }

  /** IncrementalAlterConfigs: a limit that the request omits stays as it is. */
  public void handleIncrement(Request request) {
    IncrementalAlterConfigsRequestData body =
        request.parseBody(IncrementalAlterConfigsRequestData::new);
    var response = new IncrementalAlterConfigsResponseData();
    var batch = new TopicChangeBatch(backend, request);
    for (var resource : body.resources()) {
      var result =
          new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      addChange(
          batch,
          resource.resourceType(),
          resource.resourceName(),
          resource.configs().stream()
              .map(config -> new Setting(config.name(), config.value(), config.configOperation()))
              .toList(),
          /* omittedLimit= */ null,
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    batch.submitChanges(body.validateOnly(), /* timeoutMillis= */ 0, response);
  }

  private void addChange(
      TopicChangeBatch batch,
      byte resourceType,
      String resourceName,
      List<Setting> settings,
      @Nullable Long omittedLimit,
      TopicChangeBatch.ResultWriter writer) {
    if (resourceType != ConfigResource.Type.TOPIC.id()) {
      TopicChangeBatch.refuseChange(
          writer,
          Errors.INVALID_REQUEST,
          "Only topic settings can be changed, not those of resourceType=%s; a node takes its settings from its flags"
              .formatted(ConfigResource.Type.forId(resourceType)));
      return;
    }
    Map<String, Long> limits = new HashMap<>();
    for (Setting setting : settings) {
      String reason = findRefusalReason(setting);
      if (reason == null
          && TopicConfigs.isLimit(setting.name())
          && limits.put(setting.name(), parseLimit(setting)) != null) {
        reason = "The topic setting %s is given twice".formatted(setting.name());
      }
      if (reason != null) {
        TopicChangeBatch.refuseChange(writer, Errors.INVALID_CONFIG, reason);
        return;
      }
    }
    var action =
        new TopicChange.SetRetention(
            limits.getOrDefault(TopicConfigs.RETENTION_MS, omittedLimit),
            limits.getOrDefault(TopicConfigs.RETENTION_BYTES, omittedLimit));
    batch.addChange(new TopicChange(resourceName, null, action), writer);
  }

  /** Deleting a setting restores its default, which every setting but the limits always has. */
  private @Nullable String findRefusalReason(Setting setting) {
    if (setting.operation() == OpType.SET.id()) {
      return TopicConfigs.findRefusalReason(
          setting.name(), setting.value(), backend.getView().getReplicationFactor());
    }
    return setting.operation() == OpType.DELETE.id()
        ? null
        : "The topic setting %s can only be set or deleted: configOperation=%d"
            .formatted(setting.name(), setting.operation());
  }

  private static long parseLimit(Setting setting) {
    return TopicConfigs.parseLimit(setting.operation() == OpType.SET.id() ? setting.value() : null);
  }
}
