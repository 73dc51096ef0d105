package io.flotilla.security;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The subject of a verified certificate. {@code commonName} is empty unless it has exactly one. */
public record CertificateIdentity(
    String commonName, CertificateKind kind, String serialNumber, long issuedAtMillis) {
  /** Returns null if the remote end of {@code channel} has presented no certificate. */
  public static @Nullable CertificateIdentity findRemoteIdentity(Channel channel) {
    List<X509Certificate> chain = listRemoteCertificates(channel);
    return chain.isEmpty() ? null : parseSubject(chain.getFirst());
  }

  /** Returns the chain that the remote end has presented, its own certificate first. */
  static List<X509Certificate> listRemoteCertificates(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? List.of()
          : Stream.of(tls.engine().getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList();
    } catch (SSLPeerUnverifiedException _) {
      return List.of();
    }
  }

  static CertificateIdentity parseSubject(X509Certificate certificate) {
    List<Rdn> subject;
    try {
      subject = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
    } catch (InvalidNameException _) {
      subject = List.of();
    }
    List<String> commonNames = listValues(subject, "CN");
    List<String> units = listValues(subject, "OU");
    return new CertificateIdentity(
        commonNames.size() == 1 ? commonNames.getFirst() : "",
        Stream.of(CertificateKind.values())
            .filter(kind -> units.contains(kind.getOrganizationalUnit()))
            .findFirst()
            .orElse(CertificateKind.USER),
        certificate.getSerialNumber().toString(16),
        CertificateAuthority.getIssueTime(certificate).toEpochMilli());
  }

  /** The name of a node certificate is a host and no user. */
  boolean isRevoked(AccessPolicy policy) {
    Long deletedAtMillis = policy.getRevocations().deletedAtMsByUser().get(commonName);
    return policy.getRevocations().serialNumbers().contains(serialNumber)
        || (kind != CertificateKind.NODE
            && deletedAtMillis != null
            && issuedAtMillis <= deletedAtMillis);
  }

  /** Returns the principal that the certificate authenticates to the client and admin ports. */
  public @Nullable User findUser(AccessPolicy policy) {
    if (isRevoked(policy)) {
      return null;
    }
    User user = policy.findUser(commonName);
    return switch (kind) {
      case NODE -> null;
      case USER -> user;
      case OPERATOR ->
          new User(commonName, Role.OPERATOR, List.of(), user == null ? List.of() : user.grants());
    };
  }

  /** Explains a null result of {@link #findUser}. */
  public String formatRefusal(AccessPolicy policy) {
    if (isRevoked(policy)) {
      return "The certificate '%s' with serialNumber=%s is revoked, by 'flotilla tls revoke' or by the deletion of that user; 'flotilla tls issue' creates a new one"
          .formatted(commonName, serialNumber);
    }
    return kind == CertificateKind.NODE
        ? "The node certificate '%s' is valid only between nodes; use a user's certificate"
            .formatted(commonName)
        : "The certificate names the user '%s', who does not exist; see 'flotilla user create'"
            .formatted(commonName);
  }

  private static List<String> listValues(List<Rdn> subject, String type) {
    return subject.stream()
        .filter(rdn -> rdn.getType().equals(type))
        .map(rdn -> String.valueOf(rdn.getValue()))
        .toList();
  }
}
