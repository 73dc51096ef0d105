package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.common.log.Retention;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns an HTTP request into an {@link AdminRequest}. */
final class AdminRequestParser {
  private static final Pattern DESCRIBE_TOPIC = Pattern.compile("GET /v1/topics/([^/]*)");
  private static final Pattern GET_OPERATION = Pattern.compile("GET /v1/operations/([^/]+)");
  private static final Pattern CONTROL_OPERATION =
      Pattern.compile("POST /v1/operations/([^/]+)/([^/]+)");

  private record NoParameters() {}

  private final JsonMapper mapper = AdminJson.createRequestMapper();

  /**
   * Returns empty if there is no such endpoint.
   *
   * @throws IllegalArgumentException if a parameter is malformed
   */
  Optional<AdminRequest> parseRequest(AdminCall call) {
    String endpoint = call.method() + " " + call.path();
    return switch (endpoint) {
      case "GET /v1/status" -> Optional.of(new AdminRequest.GetStatus());
      case "GET /v1/problems" -> Optional.of(new AdminRequest.ListProblems());
      case "POST /v1/nodes/maintenance" ->
          Optional.of(
              parseBody(
                  call, AdminRequest.SetMaintenance.class, Map.of("nodes", List.of(), "zone", "")));
      case "POST /v1/upgrade/finish" ->
          Optional.of(
              parseBody(
                  call, AdminRequest.FinishUpgrade.class, Map.of("without_nodes", List.of())));
      case "POST /v1/nodes/reinstate" ->
          Optional.of(parseBody(call, AdminRequest.ReinstateNodes.class, Map.of()));
      case "POST /v1/nodes/scrub" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.ScrubNode.class,
                  Map.of("request_id", UUID.randomUUID().toString())));
      case "POST /v1/partitions/top" ->
          Optional.of(
              parseBody(call, AdminRequest.ListBusiestPartitions.class, Map.of("limit", 20)));
      case "POST /v1/recovery" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.RecoverGroup.class,
                  Map.of(
                      "accept_data_loss",
                      false,
                      "dry_run",
                      false,
                      "generation",
                      NullNode.getInstance(),
                      "plan_id",
                      NullNode.getInstance())));
      case "GET /v1/recovery" -> Optional.of(new AdminRequest.GetRecovery());
      case "POST /v1/partitions/resume" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.ResumePartitions.class,
                  Map.of("partitions", List.of(), "all", false)));
      case "GET /v1/settings" -> Optional.of(new AdminRequest.ListSettings());
      case "POST /v1/settings" ->
          Optional.of(parseBody(call, AdminRequest.SetSetting.class, Map.of()));
      case "GET /v1/topics" -> Optional.of(new AdminRequest.ListTopics());
      case "GET /v1/operations" -> Optional.of(new AdminRequest.ListOperations());
      case "GET /v1/users" -> Optional.of(new AdminRequest.ListUsers());
      case "POST /v1/users" ->
          Optional.of(parseBody(call, AdminRequest.ChangeAccess.class, Map.of()));
      case "POST /v1/init" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.Init.class,
                  Map.of("replication_factor", 3, "request_id", UUID.randomUUID().toString())));
      case "POST /v1/topics" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.CreateTopics.class,
                  Map.of(
                      "request_id",
                      UUID.randomUUID().toString(),
                      "partition_count",
                      1,
                      "retention_ms",
                      Retention.UNLIMITED,
                      "retention_bytes",
                      Retention.UNLIMITED)));
      case "POST /v1/topics/alter" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.AlterTopic.class,
                  Map.of(
                      "retention_ms",
                      NullNode.getInstance(),
                      "retention_bytes",
                      NullNode.getInstance())));
      case "POST /v1/topics/extend" ->
          Optional.of(parseBody(call, AdminRequest.ExtendTopic.class, Map.of()));
      case "POST /v1/topics/delete" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.DeleteTopic.class,
                  Map.of("topic_id", NullNode.getInstance())));
      case "POST /v1/operations" ->
          Optional.of(
              parseBody(
                  call,
                  AdminRequest.SubmitOperation.class,
                  Map.of("request_id", UUID.randomUUID().toString(), "dry_run", false)));
      default -> parsePathParameters(endpoint, call);
    };
  }

  private Optional<AdminRequest> parsePathParameters(String endpoint, AdminCall call) {
    Matcher matcher = DESCRIBE_TOPIC.matcher(endpoint);
    if (matcher.matches()) {
      return Optional.of(
          new AdminRequest.DescribeTopic(URLDecoder.decode(matcher.group(1), UTF_8)));
    }
    if (matcher.usePattern(GET_OPERATION).matches()) {
      return Optional.of(new AdminRequest.GetOperation(parseOperationId(matcher.group(1))));
    }
    if (matcher.usePattern(CONTROL_OPERATION).matches()) {
      for (AdminRequest.Action action : AdminRequest.Action.values()) {
        if (AdminCall.formatAction(action).equals(matcher.group(2))) {
          if (call.body().length > 0) {
            var _ = parseBody(call, NoParameters.class, Map.of());
          }
          return Optional.of(
              new AdminRequest.ControlOperation(parseOperationId(matcher.group(1)), action));
        }
      }
    }
    return Optional.empty();
  }

  private static long parseOperationId(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "operation_id must be an integer, but is '%s'".formatted(text), e);
    }
  }

  private <T> T parseBody(AdminCall call, Class<T> type, Map<String, Object> defaults) {
    try {
      String sizeError = AdminBodyLimits.findError(call.body());
      if (sizeError != null) {
        throw new IllegalArgumentException(
            "invalid body of POST %s: %s".formatted(call.path(), sizeError));
      }
      if (!(mapper.readTree(call.body()) instanceof ObjectNode fields)) {
        throw new IllegalArgumentException(
            "the body of POST %s must be a JSON object".formatted(call.path()));
      }
      if (fields.get("spec") instanceof ObjectNode spec
          && spec.path("type").asString("").equals("resize")
          && !spec.has("retire_nodes")) {
        spec.putArray("retire_nodes");
      }
      ObjectNode defaultFields = mapper.valueToTree(defaults);
      return mapper.treeToValue(defaultFields.setAll(fields), type);
    } catch (JacksonException e) {
      String field =
          e.getPath().stream()
              .map(JacksonException.Reference::getPropertyName)
              .filter(Objects::nonNull)
              .collect(Collectors.joining(".", " at field '", "'"));
      throw new IllegalArgumentException(
          "invalid body of POST %s%s: %s"
              .formatted(call.path(), e.getPath().isEmpty() ? "" : field, e.getOriginalMessage()),
          e);
    }
  }
}
