package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.catalog.admin.AdminRequest;
import java.net.URLDecoder;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Turns an HTTP request into an {@link AdminRequest}. */
final class AdminRequestParser {
  private record NoParameters() {}

  private final JsonMapper mapper = AdminJson.createRequestMapper();

  /** Throws {@link IllegalArgumentException} if a parameter is malformed. */
  AdminRequest parseRequest(
      AdminCall call, AdminRoutes.Match match, Class<? extends AdminRequest> type) {
    String subject =
        (match.route().hasBody() || call.body().length > 0 ? "body of " : "path ")
            + call.method()
            + " "
            + call.path();
    try {
      ObjectNode fields = mapper.createObjectNode();
      match
          .route()
          .defaults()
          .forEach((name, value) -> fields.set(name, mapper.valueToTree(value.get())));
      match
          .encodedParameters()
          .forEach((name, value) -> fields.put(name, URLDecoder.decode(value, UTF_8)));
      if (match.route().hasBody()) {
        fields.setAll(parseBody(call.body(), subject));
      } else if (call.body().length > 0) {
        var _ = mapper.treeToValue(parseBody(call.body(), subject), NoParameters.class);
      }
      return mapper.treeToValue(fields, type);
    } catch (JacksonException e) {
      String field =
          e.getPath().stream()
              .map(JacksonException.Reference::getPropertyName)
              .filter(Objects::nonNull)
              .collect(Collectors.joining(".", " at field '", "'"));
      throw new IllegalArgumentException(
          "invalid %s%s: %s"
              .formatted(subject, e.getPath().isEmpty() ? "" : field, e.getOriginalMessage()),
          e);
    }
  }

  private ObjectNode parseBody(byte[] body, String subject) {
    String sizeError = AdminBodyLimits.findError(body);
    if (sizeError != null) {
      throw new IllegalArgumentException("invalid %s: %s".formatted(subject, sizeError));
    }
    if (!(mapper.readTree(body) instanceof ObjectNode fields)) {
      throw new IllegalArgumentException("the %s must be a JSON object".formatted(subject));
    }
    if (fields.get("spec") instanceof ObjectNode spec
        && spec.path("type").asString("").equals("resize")
        && !spec.has("retire_nodes")) {
      spec.putArray("retire_nodes");
    }
    return fields;
  }
}
