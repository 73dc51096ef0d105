package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.security.AccessPolicy;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A topology with its encoding, and with the digests by which a fetch names its parts. */
record TopologySnapshot(
    Topology topology, EncodedTopology encoded, TopologyDelta.BaseId baseId, Digests digests) {
  /** Versions cannot name the content, because a catalog that has lost entries reuses them. */
  record Digests(long topics, long accessPolicy) {}

  private static final Codec<AccessPolicy> POLICY_CODEC = Codec.create(AccessPolicy.class);

  /** Takes time in proportion to the size of {@code topology}. */
  static TopologySnapshot create(Topology topology, EncodedTopology encoded) {
    return create(topology, encoded, computeDigest(POLICY_CODEC.encode(topology.accessPolicy())));
  }

  /** As {@link #create}, but an unchanged access policy, which can have 2 MB, keeps its digest. */
  TopologySnapshot createSuccessor(Topology newTopology, EncodedTopology newEncoded) {
    return newTopology.accessPolicy().equals(topology.accessPolicy())
        ? create(newTopology, newEncoded, digests.accessPolicy)
        : create(newTopology, newEncoded);
  }

  private static TopologySnapshot create(
      Topology topology, EncodedTopology encoded, long policyDigest) {
    return new TopologySnapshot(
        topology,
        encoded,
        TopologyDelta.BaseId.create(topology),
        new Digests(computeDigest(encoded.topics()), policyDigest));
  }

  private static long computeDigest(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
