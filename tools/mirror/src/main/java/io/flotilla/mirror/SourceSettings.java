package io.flotilla.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/** Reads the configurations of the source's topics. */
record SourceSettings(SourceConnection connection, ProblemLog problems) {
  /**
   * @param configurations by name, those on which the nodes agree
   * @param deniedNames the topics whose settings the user may not read
   * @param complete whether each node has answered
   */
  record Result(
      Map<String, TopicConfiguration> configurations, Set<String> deniedNames, boolean complete) {}

  Result readConfigurations(Collection<String> names, List<SourceNode> nodes)
      throws InterruptedException {
    var request = new DescribeConfigsRequestData();
    for (String name : names) {
      request
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.TOPIC.id())
                  .setResourceName(name)
                  .setConfigurationKeys(null));
    }
    SourceConnection.Replies replies =
        connection.callNodes(
            nodes.stream()
                .filter(_ -> !names.isEmpty())
                .collect(
                    Collectors.toMap(
                        Function.identity(), _ -> new DescribeConfigsRequest.Builder(request))));
    replies
        .failures()
        .keySet()
        .forEach(node -> problems.recordProblem(replies.convertFailure(node)));
    Map<String, List<TopicConfiguration>> answersByName = new HashMap<>();
    Set<String> deniedNames = new HashSet<>();
    for (var response : replies.responses().values()) {
      for (var result : ((DescribeConfigsResponse) response).data().results()) {
        String name = result.resourceName();
        if (result.errorCode() == Errors.NONE.code()) {
          answersByName
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .add(
                  TopicConfiguration.convertConfig(
                      result.configs(),
                      error ->
                          problems.reportWarning(
                              "topic '%s' is mirrored without a setting: %s"
                                  .formatted(name, error))));
        } else if (result.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
          deniedNames.add(name);
        }
      }
    }
    Map<String, TopicConfiguration> configurations = new HashMap<>();
    answersByName.forEach(
        (name, answers) -> {
          TopicConfiguration agreed = TopicConfiguration.findAgreement(answers);
          if (agreed != null) {
            configurations.put(name, agreed);
          }
        });
    return new Result(configurations, deniedNames, replies.failures().isEmpty());
  }
}
