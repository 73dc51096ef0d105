package io.flotilla.server.transport;

import io.netty.util.NetUtil;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved socket address. Its text form is "host:port", with an IPv6 host in brackets. */
public record HostAndPort(String host, int port) {
  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("(?:\\[([\\w:.%]+)]|([\\w.-]+)):(\\d{1,5})");

  /** Returns no value if {@code address} is malformed. */
  public static Optional<HostAndPort> parseAddress(String address) {
    Matcher matcher = ADDRESS_PATTERN.matcher(address);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String host = matcher.group(1) == null ? matcher.group(2) : matcher.group(1);
    int port = Integer.parseInt(matcher.group(3));
    return isValidPort(port) ? Optional.of(new HostAndPort(host, port)) : Optional.empty();
  }

  public static boolean isValidHost(String host) {
    return host.contains(":") ? NetUtil.isValidIpV6Address(host) : host.matches("[\\w.-]{1,253}");
  }

  public static boolean isValidPort(int port) {
    return port >= 1 && port <= 65535;
  }

  @Override
  public String toString() {
    return (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":" + port;
  }
}
