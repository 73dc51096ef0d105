package io.flotilla.kafka.admin;

import static io.flotilla.common.security.Grant.WILDCARD;
import static io.flotilla.common.security.ResourceType.CONSUMER_GROUP;
import static io.flotilla.common.security.ResourceType.TOPIC;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.User;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Converts between Kafka's ACL bindings and grants. A binding is refused if its nearest grant would
 * also allow another access to records or another change.
 */
final class AclBindings {
  private static final String PRINCIPAL_PREFIX = "User:";

  private static final List<AclOperation> TOPIC_MANAGEMENT =
      List.of(
          AclOperation.CREATE, AclOperation.DELETE, AclOperation.ALTER, AclOperation.ALTER_CONFIGS);

  /** {@code grants} of {@code user}, which Kafka's clients see as {@code bindings}. */
  record Acl(String user, List<Grant> grants, List<AclBinding> bindings) {}

  private AclBindings() {}

  /** {@code allBindings} are those of the same request. */
  static Acl parseBinding(AclBinding binding, Set<AclBinding> allBindings) {
    AccessControlEntry entry = binding.entry();
    if (entry.permissionType() != AclPermissionType.ALLOW || !entry.host().equals(WILDCARD)) {
      throw new InvalidRequestException(
          "Only ALLOW for host=* is supported, but the ACL has %s for host=%s"
              .formatted(entry.permissionType(), entry.host()));
    }
    if (!entry.principal().startsWith(PRINCIPAL_PREFIX)) {
      throw new InvalidRequestException(
          "principal must be User:NAME, but is '%s'".formatted(entry.principal()));
    }
    var type =
        switch (binding.pattern().resourceType()) {
          case TOPIC -> TOPIC;
          case GROUP -> CONSUMER_GROUP;
          default ->
              throw new InvalidRequestException(
                  "resourceType must be TOPIC or GROUP, but is %s. Idempotent producers need no ACL, and 'flotilla user alter --role' grants access to the cluster"
                      .formatted(binding.pattern().resourceType()));
        };
    String pattern = parsePattern(binding.pattern());
    String user = entry.principal().substring(PRINCIPAL_PREFIX.length());
    List<Grant> grants =
        parseOperation(binding, allBindings).stream()
            .map(permission -> new Grant(type, pattern, permission))
            .toList();
    // The catalog would refuse the other bindings of the request too.
    String error =
        User.findNameError(user) != null ? User.findNameError(user) : grants.getFirst().findError();
    if (error != null) {
      throw new InvalidRequestException(error);
    }
    return new Acl(user, grants, List.of(binding));
  }

  private static String parsePattern(ResourcePattern pattern) {
    boolean isPrefix = pattern.patternType() == PatternType.PREFIXED;
    if (pattern.name().isEmpty()
        || (pattern.name().contains(WILDCARD) && (isPrefix || !pattern.name().equals(WILDCARD)))) {
      throw new InvalidRequestException(
          "A resource name is '*' as a literal, or is not empty and has no '*', but is '%s'"
              .formatted(pattern.name()));
    }
    return isPrefix ? pattern.name() + WILDCARD : pattern.name();
  }

  private static List<Permission> parseOperation(AclBinding binding, Set<AclBinding> allBindings) {
    ResourceType type = binding.pattern().resourceType();
    AclOperation operation = binding.entry().operation();
    if (operation == AclOperation.ALL) {
      return listAllPermissions(type);
    }
    if (operation == AclOperation.DESCRIBE_CONFIGS) {
      return List.of(Permission.DESCRIBE);
    }
    for (Permission permission :
        List.of(
            Permission.DESCRIBE,
            Permission.READ,
            Permission.WRITE,
            Permission.CREATE,
            Permission.MANAGE)) {
      List<AclOperation> operations = listOperations(type, permission);
      if (!operations.contains(operation)) {
        continue;
      }
      if (!allBindings.containsAll(
          createBindings(binding.pattern(), binding.entry().principal(), operations))) {
        throw new InvalidRequestException(
            "operation=%s is part of the permission 'manage'; grant %s in one request, or ALL"
                .formatted(operation, operations));
      }
      return List.of(permission);
    }
    throw new InvalidRequestException(
        "operation=%s does not apply to resourceType=%s".formatted(operation, type));
  }

  /** All permissions of a user for one pattern appear as the operation ALL. */
  static List<Acl> listAcls(AccessPolicy policy) {
    List<Acl> acls = new ArrayList<>();
    policy
        .usersByName()
        .forEach(
            (name, user) ->
                user.grants().stream()
                    .collect(groupingBy(AclBindings::formatPattern, LinkedHashMap::new, toList()))
                    .forEach(
                        (pattern, grants) -> acls.addAll(formatGrants(name, pattern, grants))));
    return acls;
  }

  private static List<Acl> formatGrants(String user, ResourcePattern pattern, List<Grant> grants) {
    ResourceType type = pattern.resourceType();
    String principal = PRINCIPAL_PREFIX + user;
    List<Permission> permissions = grants.stream().map(Grant::permission).toList();
    if (permissions.containsAll(listAllPermissions(type))) {
      return List.of(
          new Acl(user, grants, createBindings(pattern, principal, List.of(AclOperation.ALL))));
    }
    return formatPermissions(user, pattern, grants);
  }

  /** Returns one ACL for each permission of {@code acl}, also if it is listed as ALL. */
  static List<Acl> splitAcl(Acl acl) {
    return formatPermissions(acl.user(), acl.bindings().getFirst().pattern(), acl.grants());
  }

  private static List<Acl> formatPermissions(
      String user, ResourcePattern pattern, List<Grant> grants) {
    ResourceType type = pattern.resourceType();
    String principal = PRINCIPAL_PREFIX + user;
    List<Permission> permissions = grants.stream().map(Grant::permission).toList();
    // The operations of MANAGE include that of CREATE.
    Function<Grant, Permission> listedPermission =
        grant ->
            grant.permission() == Permission.CREATE && permissions.contains(Permission.MANAGE)
                ? Permission.MANAGE
                : grant.permission();
    return grants.stream()
        .collect(groupingBy(listedPermission, TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(
            entry ->
                new Acl(
                    user,
                    entry.getValue(),
                    createBindings(pattern, principal, listOperations(type, entry.getKey()))))
        .toList();
  }

  private static ResourcePattern formatPattern(Grant grant) {
    String pattern = grant.pattern();
    boolean isPrefix = pattern.endsWith(WILDCARD) && !pattern.equals(WILDCARD);
    return new ResourcePattern(
        grant.resourceType() == TOPIC ? ResourceType.TOPIC : ResourceType.GROUP,
        isPrefix ? pattern.substring(0, pattern.length() - WILDCARD.length()) : pattern,
        isPrefix ? PatternType.PREFIXED : PatternType.LITERAL);
  }

  private static List<AclBinding> createBindings(
      ResourcePattern pattern, String principal, List<AclOperation> operations) {
    return operations.stream()
        .map(
            operation ->
                new AclBinding(
                    pattern,
                    new AccessControlEntry(
                        principal, WILDCARD, operation, AclPermissionType.ALLOW)))
        .toList();
  }

  private static List<Permission> listAllPermissions(ResourceType type) {
    return type == ResourceType.TOPIC
        ? List.of(Permission.READ, Permission.WRITE, Permission.MANAGE)
        : List.of(Permission.READ, Permission.DESCRIBE, Permission.MANAGE);
  }

  private static List<AclOperation> listOperations(ResourceType type, Permission permission) {
    boolean isTopic = type == ResourceType.TOPIC;
    return switch (permission) {
      case DESCRIBE -> List.of(AclOperation.DESCRIBE);
      case READ -> List.of(AclOperation.READ);
      case WRITE -> isTopic ? List.of(AclOperation.WRITE) : List.of();
      case CREATE -> isTopic ? List.of(AclOperation.CREATE) : List.of();
      case MANAGE -> isTopic ? TOPIC_MANAGEMENT : List.of(AclOperation.DELETE);
    };
  }
}
