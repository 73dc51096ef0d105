package io.flotilla.kafka.quota;

import java.net.InetAddress;

/** The notation of the addresses in quotas. */
public final class QuotaAddresses {
  private QuotaAddresses() {}

  /** Returns {@code address} as a node formats it, or unchanged if it is no IP address. */
  public static String normalizeAddress(String address) {
    try {
      return InetAddress.ofLiteral(address).getHostAddress();
    } catch (IllegalArgumentException _) {
      return address;
    }
  }
}
