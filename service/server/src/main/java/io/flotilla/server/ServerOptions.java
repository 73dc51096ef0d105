package io.flotilla.server;

import io.flotilla.kafka.ClientLimits;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.transport.HostAndPort;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flags of {@code flotilla server}. Invalid values throw {@link IllegalArgumentException} with
 * a message that names the flag.
 *
 * @param stateDirectory must survive a replacement or rollback of {@code dataDirectory}
 * @param joinAddresses "host:port" of the peer ports of a few nodes
 * @param host the failure domain: no group has two members on one host
 * @param zone empty if the fleet has no zones
 * @param tlsFiles turns on TLS, authentication and ACLs on all ports
 * @param insecure permits a listen host other than loopback without TLS and authentication
 * @param upgradeWithoutNodeIds lost nodes, for which an upgrade with a full stop does not wait
 */
public record ServerOptions(
    int nodeId,
    Path dataDirectory,
    Path stateDirectory,
    String listenHost,
    String advertisedHost,
    int kafkaPort,
    int peerPort,
    int adminPort,
    List<String> joinAddresses,
    String host,
    String zone,
    @Nullable TlsFiles tlsFiles,
    ClientLimits clientLimits,
    boolean insecure,
    List<Integer> upgradeWithoutNodeIds) {
  public static final String DEFAULT_LISTEN_HOST = "127.0.0.1";
  public static final int DEFAULT_KAFKA_PORT = 9092;
  public static final int DEFAULT_PEER_PORT = 9440;
  public static final int DEFAULT_ADMIN_PORT = 9640;

  public ServerOptions {
    dataDirectory = dataDirectory.toAbsolutePath().normalize();
    stateDirectory = stateDirectory.toAbsolutePath().normalize();
    joinAddresses = List.copyOf(joinAddresses);
    checkArgument(nodeId > 0, "--node-id must be positive, but is " + nodeId);
    checkArgument(
        !stateDirectory.startsWith(dataDirectory),
        "--state-directory %s must be outside --data-directory %s, so that it survives the loss of the data disk"
            .formatted(stateDirectory, dataDirectory));
    checkPorts(kafkaPort, peerPort, adminPort);
    clientLimits.checkHeapSize(Runtime.getRuntime().maxMemory());
    checkArgument(
        tlsFiles == null || !insecure, "--insecure contradicts --tls-cert; remove one of them");
    checkHosts(listenHost, advertisedHost, insecure || tlsFiles != null);
    checkArgument(!host.isBlank(), "--host must not be empty");
    for (String address : joinAddresses) {
      checkArgument(
          HostAndPort.parseAddress(address).isPresent(),
          "--join must list addresses of the form HOST:PORT, but contains '%s'".formatted(address));
    }
  }

  public static Builder createBuilder(int nodeId, Path dataDirectory) {
    return new Builder(nodeId, dataDirectory);
  }

  public String getPeerAddress() {
    return new HostAndPort(advertisedHost, peerPort).toString();
  }

  public String getKafkaAddress() {
    return new HostAndPort(advertisedHost, kafkaPort).toString();
  }

  public String getAdminAddress() {
    return new HostAndPort(advertisedHost, adminPort).toString();
  }

  private static void checkPorts(int kafkaPort, int peerPort, int adminPort) {
    checkPort("--kafka-port", kafkaPort);
    checkPort("--peer-port", peerPort);
    checkPort("--admin-port", adminPort);
    checkArgument(
        kafkaPort != peerPort && kafkaPort != adminPort && peerPort != adminPort,
        "--kafka-port %d, --peer-port %d and --admin-port %d must differ"
            .formatted(kafkaPort, peerPort, adminPort));
  }

  private static void checkPort(String flag, int port) {
    checkArgument(
        HostAndPort.isValidPort(port),
        "%s must be from 1 to 65535, but is %d".formatted(flag, port));
  }

  private static void checkHosts(String listenHost, String advertisedHost, boolean remoteAllowed) {
    checkArgument(
        remoteAllowed || resolveListenHost(listenHost).isLoopbackAddress(),
        "--listen-host %s is not a loopback address, and connections are neither encrypted nor authenticated. Pass --tls-ca, --tls-cert and --tls-key ('flotilla tls init' creates them), or --insecure if the network is trusted."
            .formatted(listenHost));
    checkArgument(
        HostAndPort.isValidHost(advertisedHost)
            && !advertisedHost.matches("0\\.0\\.0\\.0|\\[?::]?"),
        "--advertised-host must be a host name or IP address, without a port, at which clients and other nodes reach this node, but is '%s'"
            .formatted(advertisedHost));
  }

  private static InetAddress resolveListenHost(String listenHost) {
    try {
      return InetAddress.getAllByName(listenHost)[0];
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(
          "--listen-host %s cannot be resolved".formatted(listenHost), e);
    }
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Applies the defaults of the flags that are not set. A null value selects the default. */
  public static final class Builder {
    private final int nodeId;
    private final Path dataDirectory;
    private @Nullable Path stateDirectory;
    private String listenHost = DEFAULT_LISTEN_HOST;
    private @Nullable String advertisedHost;
    private int kafkaPort = DEFAULT_KAFKA_PORT;
    private int peerPort = DEFAULT_PEER_PORT;
    private int adminPort = DEFAULT_ADMIN_PORT;
    private List<String> joinAddresses = List.of();
    private @Nullable String host;
    private String zone = "";
    private ClientLimits clientLimits = ClientLimits.DEFAULT;
    private @Nullable TlsFiles tlsFiles;
    private boolean insecure;
    private List<Integer> upgradeWithoutNodeIds = List.of();

    private Builder(int nodeId, Path dataDirectory) {
      this.nodeId = nodeId;
      this.dataDirectory = dataDirectory;
    }

    /** The default is the path of the data directory with the suffix ".state". */
    public Builder setStateDirectory(@Nullable Path stateDirectory) {
      this.stateDirectory = stateDirectory;
      return this;
    }

    public Builder setListenHost(String listenHost) {
      this.listenHost = listenHost;
      return this;
    }

    /** The default is the listen host. */
    public Builder setAdvertisedHost(@Nullable String advertisedHost) {
      this.advertisedHost = advertisedHost;
      return this;
    }

    public Builder setPorts(int kafkaPort, int peerPort, int adminPort) {
      this.kafkaPort = kafkaPort;
      this.peerPort = peerPort;
      this.adminPort = adminPort;
      return this;
    }

    public Builder setJoinAddresses(List<String> joinAddresses) {
      this.joinAddresses = joinAddresses;
      return this;
    }

    /** The default is the advertised host. */
    public Builder setHost(@Nullable String host) {
      this.host = host;
      return this;
    }

    public Builder setClientLimits(ClientLimits clientLimits) {
      this.clientLimits = clientLimits;
      return this;
    }

    public Builder setZone(String zone) {
      this.zone = zone;
      return this;
    }

    public Builder setTlsFiles(@Nullable TlsFiles tlsFiles) {
      this.tlsFiles = tlsFiles;
      return this;
    }

    public Builder setInsecure(boolean insecure) {
      this.insecure = insecure;
      return this;
    }

    public Builder setUpgradeWithoutNodeIds(List<Integer> nodeIds) {
      upgradeWithoutNodeIds = List.copyOf(nodeIds);
      return this;
    }

    public ServerOptions build() {
      String effectiveAdvertisedHost = advertisedHost == null ? listenHost : advertisedHost;
      return new ServerOptions(
          nodeId,
          dataDirectory,
          stateDirectory == null
              ? Path.of(dataDirectory.toAbsolutePath().normalize() + ".state")
              : stateDirectory,
          listenHost,
          effectiveAdvertisedHost,
          kafkaPort,
          peerPort,
          adminPort,
          joinAddresses,
          host == null ? effectiveAdvertisedHost : host,
          zone,
          tlsFiles,
          clientLimits,
          insecure,
          upgradeWithoutNodeIds);
    }
  }
}
