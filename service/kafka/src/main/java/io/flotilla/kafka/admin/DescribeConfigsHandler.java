package io.flotilla.kafka.admin;

import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;

/** DescribeConfigs. Only topics have settings. */
public final class DescribeConfigsHandler implements ApiHandler {
  private static final byte TOPIC_RESOURCE_TYPE = 2;
  private static final byte TOPIC_CONFIG_SOURCE = 1;
  private static final byte DEFAULT_CONFIG_SOURCE = 5;
  private static final int MAX_RESOURCE_COUNT = 100_000;
  private static final Set<String> READ_ONLY_KEYS =
      Set.of(TopicConfigs.MIN_IN_SYNC_REPLICAS, TopicSetting.DELETION_PROTECTION.getKey());

  /** Shared by all results, since encoding does not modify them. */
  private final List<DescribeConfigsResourceResult> defaultConfigs =
      Stream.of(TopicSetting.values())
          .map(
              setting ->
                  describeValue(setting.getKey(), setting.getDefaultValue(), DEFAULT_CONFIG_SOURCE))
          .toList();

  private final Backend backend;
  private final TopicResolver topicResolver;

  public DescribeConfigsHandler(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
  }

  @Override
  public void handleRequest(Request request) {
    List<DescribeConfigsResource> resources =
        request.parseBody(DescribeConfigsRequestData::new).resources();
    InvalidRequestException.checkRange("resourceCount", resources.size(), MAX_RESOURCE_COUNT);
    Map<String, Integer> maxIndexesByName = new LinkedHashMap<>();
    resources.stream()
        .filter(resource -> resource.resourceType() == TOPIC_RESOURCE_TYPE)
        .map(DescribeConfigsResource::resourceName)
        .filter(name -> request.isTopicAllowed(Permission.DESCRIBE, name))
        .forEach(name -> maxIndexesByName.put(name, 0));
    Consumer<ResolvedTopics> responder =
        resolved ->
            request.sendResponse(
                new DescribeConfigsResponseData()
                    .setResults(
                        resources.stream()
                            .map(
                                resource ->
                                    describeResource(resource, maxIndexesByName.keySet(), resolved))
                            .toList()));
    // Only the catalog knows the latest retention. The owners of a topic confirm only its identity.
    topicResolver.resolveTopics(
        request,
        _ -> maxIndexesByName.isEmpty(),
        lookup -> {
          if (lookup.confirmed()) {
            responder.accept(new ResolvedTopics(lookup.view().getTopics(), /* complete= */ true));
          } else if (lookup.view().isRecent()) {
            request.callNode(
                callback -> backend.topicService().resolveNames(maxIndexesByName, callback),
                responder);
          } else {
            responder.accept(new ResolvedTopics(Map.of(), /* complete= */ false));
          }
        });
  }

  private DescribeConfigsResult describeResource(
      DescribeConfigsResource resource, Set<String> allowedNames, ResolvedTopics resolved) {
    Topic topic = resolved.topics().get(resource.resourceName());
    var result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName())
            .setErrorMessage(null);
    if (resource.resourceType() == TOPIC_RESOURCE_TYPE
        && !allowedNames.contains(resource.resourceName())) {
      result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    } else if (resource.resourceType() == TOPIC_RESOURCE_TYPE && topic == null) {
      Errors error =
          resolved.complete() ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.REQUEST_TIMED_OUT;
      boolean validName = TopicLookup.isValidName(resource.resourceName());
      result.setErrorCode((validName ? error : Errors.INVALID_TOPIC_EXCEPTION).code());
    } else if (resource.resourceType() == TOPIC_RESOURCE_TYPE && topic != null) {
      Retention retention = topic.retention();
      int minInSyncReplicas =
          TopicConfigs.getMinInSyncReplicas(backend.getView().getReplicationFactor());
      List<String> keys = resource.configurationKeys();
      result.setConfigs(
          Stream.concat(
                  defaultConfigs.stream().map(config -> selectValue(topic, config)),
                  Stream.of(
                      describeValue(
                          TopicConfigs.MIN_IN_SYNC_REPLICAS,
                          String.valueOf(minInSyncReplicas),
                          DEFAULT_CONFIG_SOURCE),
                      describeLimit(TopicConfigs.RETENTION_BYTES, retention.maxBytes()),
                      describeLimit(TopicConfigs.RETENTION_MS, retention.maxAgeMillis())))
              .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
              .toList());
    }
    return result;
  }

  private static DescribeConfigsResourceResult selectValue(
      Topic topic, DescribeConfigsResourceResult defaultConfig) {
    String value = topic.settings().get(defaultConfig.name());
    return value == null
        ? defaultConfig
        : describeValue(defaultConfig.name(), value, TOPIC_CONFIG_SOURCE);
  }

  /** MirrorMaker 2 neither copies nor resets a read-only setting. */
  private static DescribeConfigsResourceResult describeValue(
      String name, String value, byte source) {
    return new DescribeConfigsResourceResult()
        .setName(name)
        .setValue(value)
        .setReadOnly(READ_ONLY_KEYS.contains(name))
        .setConfigSource(source);
  }

  /** A tool omits a default from its copy of the topic, which would then get a broker's limit. */
  private static DescribeConfigsResourceResult describeLimit(String name, long limit) {
    return describeValue(name, String.valueOf(limit), TOPIC_CONFIG_SOURCE);
  }
}
