package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.schema.Since;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which peer addresses the node may use.
 *
 * <p>A data directory that starts at another address can be a copy, whose stored addresses are
 * those of the original cluster. It uses none of them until it has joined through its seeds. Copies
 * that are their own seeds form an <em>isolated</em> cluster, which permanently uses only the
 * addresses of nodes that have joined it.
 */
final class AddressStore {
  static final String ISOLATION_PATH = "isolation";

  /** With this file in a new state directory, the operator states that the node is no copy. */
  static final String MOVE_CONFIRMATION_PATH = "moved";

  private record LocalAddress(String peerAddress) {}

  private record Isolation(List<String> allowedAddresses, @Since(3) long copyId) {}

  private static final Codec<LocalAddress> ADDRESS_CODEC = Codec.create(LocalAddress.class);
  private static final Codec<Isolation> ISOLATION_CODEC = Codec.create(Isolation.class);

  private final String localAddress;
  private final AtomicFile addressFile;
  private final AtomicFile isolationFile;
  private final IoExecutor executor;

  /** Empty unless the node is isolated, and then it includes {@code localAddress}. */
  private final Set<String> allowedAddresses = new LinkedHashSet<>();

  private long copyId;
  private @Nullable String previousAddress;
  private Runnable changeListener = () -> {};
  private Runnable moveListener = () -> {};

  private AddressStore(String localAddress, Disk disk, IoExecutor executor) {
    this.localAddress = localAddress;
    this.addressFile = new AtomicFile(disk, "address", FileFormat.create("FADR", 1));
    this.isolationFile = new AtomicFile(disk, ISOLATION_PATH, FileFormat.create("FISO", 1));
    this.executor = executor;
  }

  /** Blocks. {@code topology} is the stored one. */
  static AddressStore recover(
      ClusterOptions options, Topology topology, Disk dataDisk, IoExecutor executor)
      throws IOException {
    var store = new AddressStore(options.peerAddress(), dataDisk, executor);
    store.loadAddress(topology.version() >= 0, Topologies.findNode(topology, options.nodeId()));
    if (store.previousAddress == null) {
      store.loadIsolation();
    }
    return store;
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  void setMoveListener(Runnable listener) {
    moveListener = listener;
  }

  /** Returns the former address of the data directory, until it has joined at the present one. */
  @Nullable String findPreviousAddress() {
    return previousAddress;
  }

  boolean isIsolated() {
    return !allowedAddresses.isEmpty();
  }

  /** Returns whether {@code address} is outside the isolated cluster of this node. */
  boolean isExcluded(String address) {
    return isIsolated() && !allowedAddresses.contains(address);
  }

  /** Returns whether {@code address} may get messages, and be given to clients. */
  boolean isUsable(String address) {
    return address.equals(localAddress) || (previousAddress == null && !isExcluded(address));
  }

  List<String> listAllowedAddresses() {
    return List.copyOf(allowedAddresses);
  }

  /**
   * Returns what lets clients tell an isolated cluster from its original. It is 0 in other
   * clusters, and in one that was isolated before format version 3.
   */
  long getCopyId() {
    return copyId;
  }

  /** Adds members of the isolated cluster of this node, which agree on their highest copy ID. */
  void addAllowedAddresses(Collection<String> addresses, long peerCopyId) {
    boolean added = allowedAddresses.addAll(addresses);
    if (added || peerCopyId > copyId) {
      copyId = Math.max(copyId, peerCopyId);
      saveFiles();
    }
  }

  /**
   * Records a join at the present address. It is durable before any later task of the executor.
   *
   * @param clusterAddresses the allowed addresses of the cluster, or empty if it is not isolated
   */
  void recordJoin(List<String> clusterAddresses, long clusterCopyId) {
    if (previousAddress != null
        && (clusterAddresses.isEmpty() || clusterAddresses.contains(previousAddress))) {
      moveListener.run();
    }
    if (previousAddress != null || isIsolated() || !clusterAddresses.isEmpty()) {
      previousAddress = null;
      copyId = clusterCopyId;
      allowedAddresses.clear();
      if (allowedAddresses.addAll(clusterAddresses)) {
        allowedAddresses.add(localAddress);
      }
      saveFiles();
    }
  }

  /** The address comes last, because it makes the isolation file or its absence valid. */
  private void saveFiles() {
    var isolation = new Isolation(listAllowedAddresses(), copyId);
    executor.submit(
        () -> {
          if (isolation.allowedAddresses.isEmpty()) {
            isolationFile.delete();
          } else {
            isolationFile.write(NO_CLUSTER, ISOLATION_CODEC.encode(isolation));
          }
          writeAddress();
          return true;
        },
        _ -> {});
    changeListener.run();
  }

  private void writeAddress() throws IOException {
    addressFile.write(NO_CLUSTER, ADDRESS_CODEC.encode(new LocalAddress(localAddress)));
  }

  /**
   * Format version 1 has no file. Otherwise the topology does not count, because it lags a move.
   */
  private void loadAddress(boolean member, @Nullable NodeInfo listed) throws IOException {
    String storedAddress =
        addressFile.read() instanceof AtomicFile.Present present
            ? ADDRESS_CODEC.decode(present.contents()).peerAddress
            : null;
    if (localAddress.equals(storedAddress)) {
      return;
    }
    String lastAddress =
        storedAddress == null && listed != null ? listed.peerAddress() : storedAddress;
    if (member && !localAddress.equals(lastAddress)) {
      previousAddress = lastAddress;
    }
    if (previousAddress == null) {
      writeAddress();
    }
  }

  /** A corrupt file isolates too. The node learns the addresses again from its peers. */
  private void loadIsolation() throws IOException {
    AtomicFile.ReadResult result = isolationFile.read();
    if (!(result instanceof AtomicFile.Absent)) {
      allowedAddresses.add(localAddress);
    }
    if (result instanceof AtomicFile.Present present) {
      Isolation isolation = ISOLATION_CODEC.decode(present.contents());
      allowedAddresses.addAll(isolation.allowedAddresses);
      copyId = isolation.copyId;
    }
  }
}
