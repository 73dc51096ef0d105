package io.flotilla.server.admin;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;

/** Estimates, in bytes, the memory of the responses that grow with the cluster. */
final class ResponseSizes {
  /** For 1,100 operations that each show eight long names. The view has no count. */
  static final int OPERATION_LIST_BYTES = 4 << 20;

  /** The memory for one partition, topic, user or grant: as objects, as JSON and in the socket. */
  private static final long ELEMENT_BYTES = 512;

  static final long LAG_LIST_BYTES = ELEMENT_BYTES * ConsumerLag.MAX_TOPIC_ROW_COUNT;

  private static final long NODE_STATUS_BYTES = 4 << 10;

  /** The same for the latency history of one node. */
  private static final long NODE_ACTIVITY_BYTES = 128 << 10;

  private ResponseSizes() {}

  static long estimateStatus(ClusterView view) {
    return NODE_STATUS_BYTES * view.getBrokers().size();
  }

  static long estimateActivity(ClusterView view) {
    return NODE_ACTIVITY_BYTES * view.getBrokers().size();
  }

  static long estimateTopicList(ClusterView view) {
    return ELEMENT_BYTES * view.getTopics().size();
  }

  static long estimateTopic(ClusterView view, Map<String, String> encodedPathParameters) {
    String encodedName = requireNonNull(encodedPathParameters.get("name"));
    try {
      Topic topic = view.getTopics().get(QueryStringDecoder.decodeComponent(encodedName));
      return topic == null ? 0 : ELEMENT_BYTES * topic.partitionIds().length;
    } catch (IllegalArgumentException _) {
      // The parser of the request reports the malformed name.
      return 0;
    }
  }

  static long estimateAllPartitions(ClusterView view) {
    return ELEMENT_BYTES
        * view.getTopics().values().stream().mapToLong(topic -> topic.partitionIds().length).sum();
  }

  static long estimateUserList(ClusterView view) {
    AccessPolicy policy = view.findAccessPolicy();
    return policy == null
        ? 0
        : ELEMENT_BYTES
            * policy.usersByName().values().stream()
                .mapToLong(user -> 1 + user.grants().size())
                .sum();
  }

  static long estimateQuotaList(ClusterView view) {
    AccessPolicy policy = view.findAccessPolicy();
    return policy == null ? 0 : ELEMENT_BYTES * policy.getQuotas().size();
  }
}
