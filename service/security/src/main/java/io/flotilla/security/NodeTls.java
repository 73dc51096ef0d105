package io.flotilla.security;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.security.Revocations;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds TLS to the connections of a node, and reloads its files when they change. New connections
 * use the new files; established ones continue until their certificates expire. Thread-safe.
 */
public final class NodeTls implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  /** A peer that reads nothing must not delay the release of its connection's memory. */
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 100;

  private final TlsFiles files;
  private final String advertisedHost;
  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("tls-reload", /* daemon= */ true));

  /** Signs and verifies for the handshakes of peers, whose sockets the node thread serves. */
  private final ExecutorService peerHandshakeExecutor;

  private volatile TlsMaterial material;
  private volatile Supplier<@Nullable ClusterView> views = () -> null;

  // Confined to the reload thread.
  private TlsMaterial.Contents loadedContents;
  private @Nullable String previousError;
  private boolean errorLogged;

  private NodeTls(TlsFiles files, String advertisedHost, ExecutorService peerHandshakeExecutor)
      throws IOException {
    this.peerHandshakeExecutor = peerHandshakeExecutor;
    this.files = files;
    this.advertisedHost = advertisedHost;
    loadedContents = TlsMaterial.Contents.readFiles(files);
    material = TlsMaterial.createVerified(files, loadedContents, advertisedHost);
  }

  /** Throws {@link IOException}, with a message for the operator, if the files are not valid. */
  public static NodeTls start(TlsFiles files, String advertisedHost) throws IOException {
    var threadFactory = new DefaultThreadFactory("peer-handshake", /* daemon= */ true);
    return start(files, advertisedHost, Executors.newSingleThreadExecutor(threadFactory));
  }

  static NodeTls start(TlsFiles files, String advertisedHost, ExecutorService peerHandshakeExecutor)
      throws IOException {
    var tls = new NodeTls(files, advertisedHost, peerHandshakeExecutor);
    tls.logCertificate();
    var _ =
        tls.reloadExecutor.scheduleWithFixedDelay(
            tls::reloadFiles, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    var _ = tls.reloadExecutor.scheduleWithFixedDelay(tls::warnIfExpiring, 0, 1, TimeUnit.HOURS);
    return tls;
  }

  /** Puts TLS at the front of the pipeline. Only the peer port requires a certificate. */
  public void secureAcceptedChannel(Channel channel, AuditLog.Port port) {
    SslHandler handler =
        port == AuditLog.Port.PEER
            ? material.peerServer().newHandler(channel.alloc(), peerHandshakeExecutor)
            : material.userServer().newHandler(channel.alloc());
    addHandlers(channel, handler, port);
  }

  /** As above, for a connection to a peer, whose certificate must name {@code host}. */
  public void securePeerChannel(Channel channel, String host, int port) {
    addHandlers(
        channel,
        material.peerClient().newHandler(channel.alloc(), host, port, peerHandshakeExecutor),
        AuditLog.Port.PEER);
  }

  /** Sets the source of the revocations that close the connections of peers. */
  public void setViewSource(Supplier<@Nullable ClusterView> source) {
    views = source;
  }

  /** Returns whether {@code revocations} include an authority of this node's own certificate. */
  public boolean includesOwnAuthority(Revocations revocations) {
    TlsMaterial current = material;
    return revocations.containsAny(
        Certificates.completeChain(current.chain(), current.authorities()).stream()
            .skip(1)
            .map(Certificates::formatQualifiedSerialNumber)
            .toList());
  }

  public X509Certificate getCertificate() {
    return material.chain().getFirst();
  }

  @Override
  public void close() {
    reloadExecutor.shutdownNow();
    peerHandshakeExecutor.shutdown();
  }

  private void addHandlers(Channel channel, SslHandler handler, AuditLog.Port port) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
    channel.attr(CertificateIdentity.AUTHORITIES).set(material.authorities());
    channel
        .pipeline()
        .addFirst(
            new CertificateExpiryHandler(port, () -> views.get(), () -> material.authorities()))
        .addFirst(new TlsFailureHandler(port))
        .addFirst(handler);
  }

  private void reloadFiles() {
    try {
      TlsMaterial.Contents contents = TlsMaterial.Contents.readFiles(files);
      if (!contents.equals(loadedContents)) {
        TlsMaterial candidate = TlsMaterial.createVerified(files, contents, advertisedHost);
        String reason =
            candidate.parseIdentity().findPeerRefusal(candidate.chain().getFirst(), views.get());
        if (reason != null) {
          throw new IOException(
              "the other nodes would refuse --tls-cert %s, because %s"
                  .formatted(files.certificateFile(), reason));
        }
        material = candidate;
        loadedContents = contents;
        logCertificate();
      }
      previousError = null;
    } catch (IOException | RuntimeException e) {
      // The files are replaced one at a time, so an error counts only when it repeats.
      String error = String.valueOf(e.getMessage());
      boolean repeated = error.equals(previousError);
      if (repeated && !errorLogged) {
        LOGGER.warn("Keeping the previous TLS files: {}", error);
      }
      errorLogged = repeated;
      previousError = error;
    }
  }

  private void logCertificate() {
    X509Certificate certificate = getCertificate();
    LOGGER.info(
        "Loaded the TLS files: subject='{}' serialNumber={} expiry={}",
        certificate.getSubjectX500Principal(),
        Certificates.formatSerialNumber(certificate),
        certificate.getNotAfter().toInstant());
  }

  private void warnIfExpiring() {
    Instant expiry = getCertificate().getNotAfter().toInstant();
    if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(expiry)) {
      LOGGER.warn(
          "--tls-cert {} expires at {}; replace it, for example with 'flotilla tls issue'",
          files.certificateFile(),
          expiry);
    }
  }
}
