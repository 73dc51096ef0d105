package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.server.transport.HostAndPort;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes the failures with which a node rejects a part of the admin API that a later release
 * has added. The command line encodes its requests from the server's own types, so a node of the
 * same release sends it none of them.
 */
final class ReleaseMismatch {
  private static final String INVALID_BODY = "invalid body of POST [^:]*: ";

  /** Each pattern captures the name of the unknown part. */
  private static final Map<String, Pattern> PATTERNS_BY_PART =
      Map.of(
          "parameter", Pattern.compile(INVALID_BODY + "Unrecognized property \"([^\"]*)\""),
          "request type", Pattern.compile(INVALID_BODY + "Could not resolve type id '([^']*)'"),
          "value",
              Pattern.compile(INVALID_BODY + ".* from String \"([^\"]*)\": not one of the values"),
          "endpoint", Pattern.compile("no such endpoint: (.*)"));

  private ReleaseMismatch() {}

  /** Returns {@code failure} itself if it has another cause. */
  static Failure explainFailure(HostAndPort address, Failure failure) {
    for (Map.Entry<String, Pattern> entry : PATTERNS_BY_PART.entrySet()) {
      Matcher matcher = entry.getValue().matcher(failure.message());
      if (matcher.lookingAt()) {
        return new Failure(
            failure.kind(),
            "the node at %s runs an earlier release, which lacks the %s '%s'. Restart the running nodes with this release, and run 'flotilla upgrade finish'"
                .formatted(address, entry.getKey(), matcher.group(1)));
      }
    }
    return failure;
  }
}
