package io.flotilla.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * The TLS contexts of one version of a node's files.
 *
 * @param userServer for the client and admin ports, where a certificate is optional
 */
record TlsMaterial(
    X509Certificate certificate,
    SslContext userServer,
    SslContext peerServer,
    SslContext peerClient) {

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
        throw new IOException(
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
      var material =
          new TlsMaterial(
              (X509Certificate)
                  CertificateFactory.getInstance("X.509")
                      .generateCertificate(openText(contents.certificates())),
              createServerContext(contents, ClientAuth.OPTIONAL),
              createServerContext(contents, ClientAuth.REQUIRE),
              SslContextBuilder.forClient()
                  .keyManager(openText(contents.certificates()), openText(contents.key()))
                  .trustManager(openText(contents.authorities()))
                  .endpointIdentificationAlgorithm("HTTPS")
                  .protocols("TLSv1.3")
                  .build());
      if (CertificateIdentity.parseSubject(material.certificate).kind() != CertificateKind.NODE) {
        throw new CertificateException(
            "the subject '%s' lacks OU=%s"
                .formatted(
                    material.certificate.getSubjectX500Principal(),
                    CertificateKind.NODE.getOrganizationalUnit()));
      }
      material.runHandshake(advertisedHost);
      return material;
    } catch (CertificateException | SSLException | IllegalArgumentException | DecoderException e) {
      throw new IOException(
          "--tls-cert %s and --tls-key %s are not a valid node certificate and its key for host %s under --tls-ca %s: %s"
              .formatted(
                  files.certificateFile(),
                  files.keyFile(),
                  advertisedHost,
                  files.caFile(),
                  TlsFailureHandler.describeFailure(e)),
          e);
    }
  }

  private static SslContext createServerContext(Contents contents, ClientAuth clientAuth)
      throws SSLException {
    return SslContextBuilder.forServer(openText(contents.certificates()), openText(contents.key()))
        .trustManager(openText(contents.authorities()))
        .clientAuth(clientAuth)
        .protocols("TLSv1.3", "TLSv1.2")
        .build();
  }

  /**
   * A handshake with itself, in memory, checks the key, the chain, the validity period, the key
   * usages and the host name. It also loads the TLS classes before the node thread needs them.
   */
  private void runHandshake(String advertisedHost) {
    var server = new EmbeddedChannel(peerServer.newHandler(ByteBufAllocator.DEFAULT));
    var client =
        new EmbeddedChannel(peerClient.newHandler(ByteBufAllocator.DEFAULT, advertisedHost, 0));
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferRecords(client, server);
        transferRecords(server, client);
      }
    } finally {
      client.close().addListener(_ -> client.releaseOutbound());
      server.close().addListener(_ -> server.releaseOutbound());
    }
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    for (Object record; (record = source.readOutbound()) != null; ) {
      destination.writeInbound(record);
    }
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
