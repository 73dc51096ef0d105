package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path in which {@code {name}} or {@code {name:regex}} stands for one segment. */
final class PathTemplate {
  private static final Pattern PARAMETER = Pattern.compile("\\{(\\w+)(?::([^}]+))?}");

  private final String template;
  private final List<String> parameterNames = new ArrayList<>();
  private final Pattern pattern;

  PathTemplate(String template) {
    this.template = template;
    var regex = new StringBuilder();
    int position = 0;
    for (Matcher parameter = PARAMETER.matcher(template);
        parameter.find();
        position = parameter.end()) {
      parameterNames.add(parameter.group(1));
      regex.append(Pattern.quote(template.substring(position, parameter.start())));
      regex.append('(').append(Objects.requireNonNullElse(parameter.group(2), "[^/]*")).append(')');
    }
    pattern = Pattern.compile(regex + Pattern.quote(template.substring(position)));
  }

  /** Returns the percent-encoded parameters by name, or null if {@code rawPath} does not match. */
  @Nullable Map<String, String> matchPath(String rawPath) {
    Matcher matcher = pattern.matcher(rawPath);
    if (!matcher.matches()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < parameterNames.size(); index++) {
      parameters.put(parameterNames.get(index), matcher.group(index + 1));
    }
    return parameters;
  }

  boolean hasParameters() {
    return !parameterNames.isEmpty();
  }

  /** Returns the percent-encoded path with the value that {@code values} has for each name. */
  String formatPath(UnaryOperator<String> values) {
    return PARAMETER
        .matcher(template)
        .replaceAll(parameter -> URLEncoder.encode(values.apply(parameter.group(1)), UTF_8));
  }
}
