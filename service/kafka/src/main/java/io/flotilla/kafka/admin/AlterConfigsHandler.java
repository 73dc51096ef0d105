package io.flotilla.kafka.admin;

import io.flotilla.common.log.TopicChange;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** AlterConfigs and IncrementalAlterConfigs, for topics. */
public final class AlterConfigsHandler {
  private record Setting(String name, @Nullable String value, byte operation) {}

  private final Backend backend;

  public AlterConfigsHandler(Backend backend) {
    this.backend = backend;
  }

  /** AlterConfigs: a setting that the request omits returns to its default. */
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
          /* replacing= */ true,
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    batch.submitChanges(body.validateOnly(), /* timeoutMillis= */ 0, response);
  }

  /** IncrementalAlterConfigs: a setting that the request omits stays as it is. */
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
          /* replacing= */ false,
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    batch.submitChanges(body.validateOnly(), /* timeoutMillis= */ 0, response);
  }

  private void addChange(
      TopicChangeBatch batch,
      byte resourceType,
      String resourceName,
      List<Setting> settings,
      boolean replacing,
      TopicChangeBatch.ResultWriter writer) {
    if (resourceType != ConfigResource.Type.TOPIC.id()) {
      TopicChangeBatch.refuseChange(
          writer,
          Errors.INVALID_REQUEST,
          "Only topic settings can be changed, not those of resourceType=%s; a node takes its settings from its flags"
              .formatted(ConfigResource.Type.forId(resourceType)));
      return;
    }
    var configs = new TopicConfigs(backend.getView());
    for (Setting setting : settings) {
      if (setting.operation() == OpType.SET.id()) {
        configs.setValue(setting.name(), setting.value());
      } else if (setting.operation() == OpType.DELETE.id()) {
        configs.resetValue(setting.name());
      } else {
        configs.refuseChange(
            "The topic setting %s can only be set or deleted: configOperation=%d"
                .formatted(setting.name(), setting.operation()));
      }
    }
    if (replacing) {
      configs.resetOtherValues();
    }
    String reason = configs.findRefusalReason();
    if (reason == null) {
      batch.addChange(new TopicChange(resourceName, null, configs.createChange()), writer);
    } else {
      TopicChangeBatch.refuseChange(writer, Errors.INVALID_CONFIG, reason);
    }
  }
}
