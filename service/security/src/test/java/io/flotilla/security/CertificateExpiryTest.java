package io.flotilla.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateExpiryTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration VALIDITY = Duration.ofSeconds(5);

  /** The two ends of a connection in memory. */
  private record Link(EmbeddedChannel client, EmbeddedChannel server) {
    static Link connect(NodeTls tls, AuditLog.Port port, SslContext clientContext) {
      var server = new EmbeddedChannel();
      tls.secureAcceptedChannel(server, port);
      return new Link(
          new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT, HOST, 1)), server);
    }

    /** Returns whether a byte of the client reaches the server's application. */
    boolean deliverByte() {
      server.runPendingTasks();
      var _ = client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
      while (!client.outboundMessages().isEmpty() && server.isOpen()) {
        transferRecords(client, server);
        transferRecords(server, client);
      }
      // The session ticket of TLS 1.3 accompanies the first response.
      var _ = server.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
      transferRecords(server, client);
      ByteBuf received = server.readInbound();
      return received != null && received.release();
    }

    private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
      while (destination.isOpen() && !source.outboundMessages().isEmpty()) {
        destination.writeInbound(source.<Object>readOutbound());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"ADMIN, TLSv1.2", "PEER, TLSv1.3"})
  void expiryEndsOpenConnectionsAndResumedSessions(
      AuditLog.Port port, String protocol, @TempDir Path directory) throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory);
    TlsFiles nodeFiles = authority.issueCertificate("n", CertificateKind.NODE, List.of(HOST), 90);
    try (NodeTls tls = NodeTls.start(nodeFiles, HOST, ImmediateEventExecutor.INSTANCE)) {
      // Loads the classes of both ends before the short validity begins.
      assertThat(Link.connect(tls, port, createContext(nodeFiles, protocol)).deliverByte())
          .isTrue();
      TlsFiles files =
          authority.issueCertificate("contractor", CertificateKind.OPERATOR, List.of(), VALIDITY);
      Instant expiry = Instant.now().plus(VALIDITY);
      SslContext clientContext = createContext(files, protocol);
      Link open = Link.connect(tls, port, clientContext);
      assertThat(open.deliverByte()).isTrue();
      Link moved = Link.connect(tls, port, clientContext);
      assertThat(moved.deliverByte()).isTrue();
      var _ = moved.server.deregister();
      moved.server.register();

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Instant.now().isAfter(expiry.plusMillis(500)));

      // A full handshake would throw here.
      assertThat(Link.connect(tls, port, clientContext).deliverByte()).as("resumed").isFalse();
      assertThat(open.deliverByte()).as("open").isFalse();
      assertThat(open.server.isOpen()).isFalse();
      assertThat(moved.deliverByte()).as("moved to another event loop").isFalse();
    }
  }

  private static SslContext createContext(TlsFiles files, String protocol) throws IOException {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .protocols(protocol)
        .trustManager(files.caFile().toFile())
        .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
        .build();
  }
}
