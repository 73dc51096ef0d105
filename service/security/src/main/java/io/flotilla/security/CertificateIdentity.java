package io.flotilla.security;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Credential;
import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSslSession;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The subject of a verified certificate. {@code commonName} is empty unless it has exactly one.
 *
 * @param serialNumbers the bare one of the certificate, and then the qualified ones of its chain
 */
public record CertificateIdentity(
    String commonName, CertificateKind kind, List<String> serialNumbers, long issuedAtMillis) {
  /** The certificates of {@code --tls-ca} against which the channel was last checked. */
  static final AttributeKey<List<X509Certificate>> AUTHORITIES =
      AttributeKey.valueOf("tls-authorities");

  /** Returns null if the remote end of {@code channel} has presented no certificate. */
  public static @Nullable CertificateIdentity findRemoteIdentity(Channel channel) {
    List<X509Certificate> chain = listRemoteCertificates(channel);
    return chain.isEmpty()
        ? null
        : parseChain(chain, requireNonNullElse(channel.attr(AUTHORITIES).get(), List.of()));
  }

  /** Returns the chain that the remote end has presented, its own certificate first. */
  static List<X509Certificate> listRemoteCertificates(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    SSLSession session = tls == null ? null : tls.engine().getSession();
    // The exception's stack trace would be 3% of the cost of a connection with a password.
    if (session == null
        || (session instanceof OpenSslSession nativeSession
            && !nativeSession.hasPeerCertificates())) {
      return List.of();
    }
    try {
      return Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
    } catch (SSLPeerUnverifiedException _) {
      return List.of();
    }
  }

  static CertificateIdentity parseChain(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    X509Certificate certificate = chain.getFirst();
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
        Stream.concat(
                Stream.of(Certificates.formatSerialNumber(certificate)),
                Certificates.completeChain(chain, authorities).stream()
                    .map(Certificates::formatQualifiedSerialNumber))
            .toList(),
        CertificateAuthority.getIssueTime(certificate).toEpochMilli());
  }

  /** The name of a node certificate is a host and no user. */
  private boolean isRevoked(AccessPolicy policy) {
    Credential.Certificate credential = findCredential();
    return credential == null
        ? policy.getRevocations().containsAny(serialNumbers)
        : credential.isRevoked(policy);
  }

  /** Returns why the peer port refuses {@code certificate}, whose identity this is, or null. */
  @Nullable String findPeerRefusal(X509Certificate certificate, @Nullable ClusterView view) {
    AccessPolicy policy = view == null ? null : view.findAccessPolicy();
    if (view == null || policy == null) {
      return null;
    }
    if (isRevoked(policy)) {
      return "its certificate is revoked";
    }
    if (policy.getRetiredHosts().isEmpty()) {
      return null;
    }
    // Nodes can share a certificate, which then stays valid while one of them is in service.
    HostNames hosts = HostNames.parseNames(certificate, commonName);
    return policy.getRetiredHosts().entrySet().stream()
        .filter(entry -> issuedAtMillis <= entry.getValue() && hosts.matchesHost(entry.getKey()))
        .findFirst()
        .filter(_ -> view.getBrokers().stream().noneMatch(node -> hosts.matchesHost(node.host())))
        .map(
            entry ->
                "its certificate is that of the retired host %s; run 'flotilla node reinstate', or issue a new one"
                    .formatted(entry.getKey()))
        .orElse(null);
  }

  /** Returns null for a node certificate, which the client and admin ports do not accept. */
  public Credential.@Nullable Certificate findCredential() {
    return kind == CertificateKind.NODE
        ? null
        : new Credential.Certificate(
            commonName, kind == CertificateKind.OPERATOR, issuedAtMillis, serialNumbers);
  }

  /** Explains why the certificate authenticates no user. */
  public String formatRefusal(AccessPolicy policy) {
    if (isRevoked(policy)) {
      return "The certificate '%s' with serialNumber=%s is revoked, by 'flotilla tls revoke' or by the deletion of that user; 'flotilla tls issue' creates a new one"
          .formatted(commonName, serialNumbers.getFirst());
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
