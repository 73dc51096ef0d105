package io.flotilla.server.admin;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

/**
 * Bounds every string and array of a request body, whatever its endpoint. A request is passed to
 * the node thread and can be stored in the catalog's log, so the limit on its bytes is not enough.
 */
final class AdminBodyLimits {
  private static final int MAX_STRING_LENGTH = 1000;
  private static final int MAX_REQUEST_ID_LENGTH = 200;
  private static final int MAX_ARRAY_LENGTH = 10_000;

  /** Leaves room for an array of {@code MAX_ARRAY_LENGTH} objects. */
  private static final int MAX_TOKEN_COUNT = 200_000;

  private AdminBodyLimits() {}

  /**
   * Returns which limit {@code body} exceeds, or null. Builds no tree.
   *
   * @throws JacksonException if {@code body} is not JSON
   */
  static @Nullable String findError(byte[] body) {
    try (JsonParser parser = AdminJson.MAPPER.createParser(body)) {
      for (int tokenCount = 1; parser.nextToken() != null; tokenCount++) {
        String error =
            tokenCount > MAX_TOKEN_COUNT
                ? "the body must have at most %d JSON tokens".formatted(MAX_TOKEN_COUNT)
                : findTokenError(parser);
        if (error != null) {
          return error;
        }
      }
      return null;
    }
  }

  private static @Nullable String findTokenError(JsonParser parser) {
    TokenStreamContext container = parser.streamReadContext();
    String field =
        Objects.requireNonNullElse(
            (container.inArray() ? container.getParent() : container).currentName(), "a value");
    if (container.inArray() && container.getEntryCount() > MAX_ARRAY_LENGTH) {
      return "%s must have at most %d elements; split the request"
          .formatted(field, MAX_ARRAY_LENGTH);
    }
    int maxLength = field.equals("request_id") ? MAX_REQUEST_ID_LENGTH : MAX_STRING_LENGTH;
    return parser.hasToken(JsonToken.VALUE_STRING) && parser.getStringLength() > maxLength
        ? "%s must have at most %d characters: length=%d"
            .formatted(field, maxLength, parser.getStringLength())
        : null;
  }
}
