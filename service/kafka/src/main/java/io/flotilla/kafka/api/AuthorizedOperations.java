package io.flotilla.kafka.api;

import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;

/** Translates a principal's permissions into Kafka's bit fields of ACL operations (KIP-430). */
public final class AuthorizedOperations {
  /** The value of a field that the client has not requested. */
  public static final int OMITTED = Integer.MIN_VALUE;

  /** These need no grant. */
  private static final int COMMON_CLUSTER_OPERATIONS =
      encodeOperations(
          AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS, AclOperation.IDEMPOTENT_WRITE);

  /** No grant gives these, so a principal has them only on a server without authentication. */
  private static final int OTHER_CLUSTER_OPERATIONS =
      encodeOperations(
          AclOperation.CREATE,
          AclOperation.ALTER,
          AclOperation.ALTER_CONFIGS,
          AclOperation.CLUSTER_ACTION);

  private static final Map<Permission, Integer> TOPIC_OPERATIONS =
      Map.of(
          Permission.DESCRIBE,
              encodeOperations(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS),
          Permission.READ, encodeOperations(AclOperation.READ),
          Permission.WRITE, encodeOperations(AclOperation.WRITE),
          Permission.CREATE, encodeOperations(AclOperation.CREATE),
          Permission.MANAGE,
              encodeOperations(
                  AclOperation.DELETE, AclOperation.ALTER, AclOperation.ALTER_CONFIGS));

  private static final Map<Permission, Integer> GROUP_OPERATIONS =
      Map.of(
          Permission.DESCRIBE, encodeOperations(AclOperation.DESCRIBE),
          Permission.READ, encodeOperations(AclOperation.READ),
          Permission.MANAGE, encodeOperations(AclOperation.DELETE));

  private AuthorizedOperations() {}

  public static int getClusterOperations(Request request) {
    return COMMON_CLUSTER_OPERATIONS
        | (request.client().authorizer.equals(Authorizer.ALLOW_ALL) ? OTHER_CLUSTER_OPERATIONS : 0);
  }

  public static int getTopicOperations(Request request, String topicName) {
    return selectOperations(request, TOPIC_OPERATIONS, ResourceType.TOPIC, topicName);
  }

  public static int getGroupOperations(Request request, String groupId) {
    return selectOperations(request, GROUP_OPERATIONS, ResourceType.CONSUMER_GROUP, groupId);
  }

  private static int selectOperations(
      Request request, Map<Permission, Integer> operations, ResourceType type, String name) {
    return operations.entrySet().stream()
        .filter(entry -> request.client().authorizer.hasPermission(entry.getKey(), type, name))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private static int encodeOperations(AclOperation... operations) {
    return Stream.of(operations).mapToInt(operation -> 1 << operation.code()).sum();
  }
}
