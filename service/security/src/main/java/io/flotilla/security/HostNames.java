package io.flotilla.security;

import static java.util.Objects.requireNonNullElse;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The hosts for which a node certificate is valid, in a normal form. */
record HostNames(Set<String> names) {
  private static final Set<Integer> DNS_AND_IP_TYPES = Set.of(2, 7);

  /** The JDK also accepts {@code commonName} as a host, if there is no DNS name. */
  static HostNames parseNames(X509Certificate certificate, String commonName) {
    Collection<List<?>> alternatives;
    try {
      alternatives = requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    } catch (CertificateParsingException _) {
      alternatives = List.of();
    }
    return new HostNames(
        Stream.concat(
                Stream.of(commonName),
                alternatives.stream()
                    .filter(entry -> DNS_AND_IP_TYPES.contains(entry.getFirst()))
                    .map(entry -> String.valueOf(entry.get(1))))
            .map(HostNames::normalizeHost)
            .collect(Collectors.toSet()));
  }

  boolean matchesHost(String host) {
    String name = normalizeHost(host);
    int dotIndex = name.indexOf('.');
    return names.contains(name) || (dotIndex > 0 && names.contains("*" + name.substring(dotIndex)));
  }

  private static String normalizeHost(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }
}
