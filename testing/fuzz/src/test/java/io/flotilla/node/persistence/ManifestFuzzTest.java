package io.flotilla.node.persistence;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.flotilla.common.codec.Codec;
import io.flotilla.fuzz.FileDamage;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftState;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.segment.SegmentId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The manifests and the registry of a data directory. */
class ManifestFuzzTest {
  private static final long CLUSTER_ID = 7;
  private static final Member MEMBER = new Member(5, 1, 100);
  private static final Manifest MANIFEST =
      new Manifest(
          1,
          MEMBER,
          RaftState.createInitial(List.of(MEMBER)),
          9,
          Map.of(new SegmentId(0, 0), 70L),
          new byte[20]);
  private static final Registry REGISTRY =
      Registry.EMPTY
          .addCreation(1, MEMBER.replicaId())
          .addDeletion(2, 3)
          .addRetainedSegments(2, List.of(new SegmentId(1, 0)));
  private static final Codec<Manifest> CODEC = Codec.create(Manifest.class);

  @MethodSource("io.flotilla.fuzz.FileDamage#listSeeds")
  @FuzzTest(maxDuration = "60s")
  void readsOriginalContentsOrReportsDamage(byte[] edits) throws IOException {
    if (edits == null) {
      return;
    }
    SimulatedDisk disk = createDisk();
    FileDamage.applyEdits(disk, disk.listAllFiles(), edits);

    ManifestFiles.Contents contents = new ManifestFiles(disk).readContents(CLUSTER_ID);

    if (contents.damage().isEmpty() && contents.lostReplicaIds().isEmpty()) {
      assertThat(contents.registry()).isEqualTo(REGISTRY);
      assertThat(contents.manifests()).map(CODEC::encode).containsExactly(CODEC.encode(MANIFEST));
    }
  }

  static Stream<byte[]> listContents() {
    byte[] otherGroup = CODEC.encode(MANIFEST);
    ByteBuffer.wrap(otherGroup).putInt(2);
    return Stream.of(
        CODEC.encode(MANIFEST), otherGroup, Codec.create(Registry.class).encode(REGISTRY));
  }

  /** Each of the two files in turn gets {@code bytes} with a valid checksum. */
  @MethodSource("listContents")
  @FuzzTest(maxDuration = "60s")
  void survivesMalformedContents(byte[] bytes) throws IOException {
    if (bytes == null) {
      return;
    }
    SimulatedDisk disk = createDisk();
    new AtomicFile(disk, "replicas/group-1.manifest", FileFormat.create("FLMF", 1))
        .write(CLUSTER_ID, bytes);
    ManifestFiles.Contents contents = new ManifestFiles(disk).readContents(CLUSTER_ID);
    if (contents.damage().isEmpty() && contents.lostReplicaIds().isEmpty()) {
      assertThat(contents.manifests())
          .singleElement()
          .matches(
              manifest ->
                  manifest.groupId() == 1 && manifest.member().replicaId() == MEMBER.replicaId());
    }

    disk = createDisk();
    new AtomicFile(disk, "replicas/registry", FileFormat.create("FLRG", 1))
        .write(CLUSTER_ID, bytes);
    assertThat(new ManifestFiles(disk).readContents(CLUSTER_ID).manifests()).hasSizeLessThan(2);
  }

  private static SimulatedDisk createDisk() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.createDirectory("replicas");
    ManifestFiles files = new ManifestFiles(disk);
    files.writeManifest(CLUSTER_ID, MANIFEST);
    files.writeRegistry(CLUSTER_ID, REGISTRY);
    return disk;
  }
}
