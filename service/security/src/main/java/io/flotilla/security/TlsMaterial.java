package io.flotilla.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_UNWRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * The TLS contexts of one version of a node's files.
 *
 * @param userServer for the client and admin ports, where a certificate is optional
 */
record TlsMaterial(
    List<X509Certificate> chain,
    List<X509Certificate> authorities,
    SslContext userServer,
    SslContext peerServer,
    SslContext peerClient) {
  private static final int HANDSHAKE_BUFFER_BYTES = 128 * 1024;

  /** The text of the three files. */
  record Contents(String authorities, String certificates, String key) {
    static Contents readFiles(TlsFiles files) throws IOException {
      return new Contents(
          readFile("--tls-ca", files.caFile()),
          readFile("--tls-cert", files.certificateFile()),
          readFile("--tls-key", files.keyFile()));
    }

    private static String readFile(String flag, Path file) throws IOException {
      try {
        return Files.readString(file, ISO_8859_1);
      } catch (IOException e) {
        throw new InvalidTlsFilesException(
            "%s %s cannot be read (%s)".formatted(flag, file, e.getClass().getSimpleName()), e);
      }
    }

    @Override
    public String toString() {
      return "Contents[omitted]";
    }
  }

  /** Throws unless other nodes would accept the material from a node at {@code advertisedHost}. */
  static TlsMaterial createVerified(TlsFiles files, Contents contents, String advertisedHost)
      throws IOException {
    try {
      List<X509Certificate> chain = Certificates.parsePem(contents.certificates());
      PrivateKey key = Pkcs8Keys.findKey(contents.key(), chain.getFirst());
      Supplier<SslContextBuilder> serverBuilder =
          () ->
              key == null
                  ? SslContextBuilder.forServer(
                      openText(contents.certificates()), openText(contents.key()))
                  : SslContextBuilder.forServer(key, chain);
      SslContextBuilder clientBuilder =
          key == null
              ? SslContextBuilder.forClient()
                  .keyManager(openText(contents.certificates()), openText(contents.key()))
              : SslContextBuilder.forClient().keyManager(key, chain);
      var material =
          new TlsMaterial(
              chain,
              Certificates.parsePem(contents.authorities()),
              createServerContext(serverBuilder.get(), contents, ClientAuth.OPTIONAL),
              createServerContext(serverBuilder.get(), contents, ClientAuth.REQUIRE),
              clientBuilder
                  .trustManager(openText(contents.authorities()))
                  .endpointIdentificationAlgorithm("HTTPS")
                  .protocols("TLSv1.3")
                  .build());
      if (material.parseIdentity().kind() != CertificateKind.NODE) {
        throw new CertificateException(
            "the subject '%s' lacks OU=%s"
                .formatted(
                    material.chain.getFirst().getSubjectX500Principal(),
                    CertificateKind.NODE.getOrganizationalUnit()));
      }
      material.chain.getFirst().checkValidity();
      material.runHandshake(advertisedHost);
      return material;
    } catch (CertificateException | SSLException | IllegalArgumentException e) {
      String message =
          "--tls-cert %s and --tls-key %s are not a valid node certificate and its key for host %s under --tls-ca %s: %s"
              .formatted(
                  files.certificateFile(),
                  files.keyFile(),
                  advertisedHost,
                  files.caFile(),
                  TlsFailureHandler.describeFailure(e));
      // The clock can still be wrong after a boot.
      throw e instanceof CertificateExpiredException || e instanceof CertificateNotYetValidException
          ? new IOException(message, e)
          : new InvalidTlsFilesException(message, e);
    }
  }

  CertificateIdentity parseIdentity() {
    return CertificateIdentity.parseChain(chain, authorities);
  }

  private static SslContext createServerContext(
      SslContextBuilder builder, Contents contents, ClientAuth clientAuth) throws SSLException {
    return builder
        .trustManager(openText(contents.authorities()))
        .clientAuth(clientAuth)
        .protocols("TLSv1.3", "TLSv1.2")
        // Netty's default deflates the certificate again for each handshake.
        .option(
            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
            OpenSslCertificateCompressionConfig.newBuilder().build())
        .build();
  }

  /**
   * A handshake with itself, in memory, checks the key, the chain, the validity period, the key
   * usages and the host name. It also loads the TLS classes before the node thread needs them.
   *
   * <p>It uses no channel: another class of channel or buffer in Netty's pipeline would deoptimize
   * the code that serves the clients (journal/experiments/jvm-warm-up.md).
   */
  private void runHandshake(String advertisedHost) throws SSLException {
    // newEngine() would select another mode of the engine than the connections use.
    SSLEngine server = peerServer.newHandler(ByteBufAllocator.DEFAULT).engine();
    SSLEngine client = peerClient.newHandler(ByteBufAllocator.DEFAULT, advertisedHost, 0).engine();
    try {
      ByteBuffer toServer = ByteBuffer.allocateDirect(HANDSHAKE_BUFFER_BYTES);
      ByteBuffer toClient = ByteBuffer.allocateDirect(HANDSHAKE_BUFFER_BYTES);
      client.beginHandshake();
      server.beginHandshake();
      while (advanceHandshake(client, toClient, toServer)
          || advanceHandshake(server, toServer, toClient)) {}
      if (client.getHandshakeStatus() != NOT_HANDSHAKING
          || server.getHandshakeStatus() != NOT_HANDSHAKING) {
        throw new SSLException("the handshake did not finish");
      }
    } finally {
      ReferenceCountUtil.release(client);
      ReferenceCountUtil.release(server);
    }
  }

  /** Takes one step, and returns whether it made progress. Both buffers are in write mode. */
  private static boolean advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    Runnable task = engine.getDelegatedTask();
    if (task != null) {
      task.run();
      return true;
    }
    HandshakeStatus status = engine.getHandshakeStatus();
    SSLEngineResult result;
    if (status == NEED_WRAP) {
      result = engine.wrap(ByteBuffer.allocateDirect(0), output);
    } else if (status == NEED_UNWRAP) {
      // A handshake has no application data, so nothing is added to the output.
      result = engine.unwrap(input.flip(), output);
      input.compact();
    } else {
      return false;
    }
    return result.bytesConsumed() + result.bytesProduced() > 0
        || engine.getHandshakeStatus() != status;
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
