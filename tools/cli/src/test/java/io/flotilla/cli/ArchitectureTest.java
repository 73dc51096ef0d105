package io.flotilla.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaModifier.FINAL;
import static com.tngtech.archunit.core.domain.JavaModifier.STATIC;
import static com.tngtech.archunit.core.domain.JavaModifier.SYNCHRONIZED;
import static com.tngtech.archunit.core.domain.JavaModifier.VOLATILE;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.flotilla.node.Node;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.monitoring.NodeObserver;
import io.flotilla.node.replica.Replica;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Enforces the rules of docs/architecture.md on the classes that the command ships. */
final class ArchitectureTest {
  /** Each module may depend on the modules before it. */
  private static final List<String> MODULES =
      List.of(
          "schema",
          "common",
          "raft",
          "storage",
          "transfer",
          "partition",
          "cluster",
          "catalog",
          "coordinator",
          "node",
          "security",
          "kafka",
          "server",
          "client",
          "bench",
          "backup",
          "mirror",
          "cli");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.flotilla");

  private static final JavaClasses DETERMINISTIC_CLASSES =
      CLASSES.that(
          resideInAnyPackage(getPackages(MODULES.subList(0, MODULES.indexOf("node") + 1))));

  /** Members that read a clock, draw unseeded randomness, block, or use the process environment. */
  private static final Pattern NONDETERMINISTIC_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.lang\\.(Strict)?Math\\.random.*",
              "java\\.util\\.UUID\\.randomUUID.*",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault).*",
              "java\\..*\\.(sleep|wait|timedWait|parallel|parallelStream)\\(.*"));

  @Test
  void everyClassBelongsToListedModule() {
    classes().should().resideInAnyPackage(getPackages(MODULES)).check(CLASSES);
  }

  @ParameterizedTest
  @FieldSource("MODULES")
  void moduleDependsOnlyOnEarlierModules(String module) {
    assertDependencies(module, MODULES.subList(0, MODULES.indexOf(module) + 1));
  }

  @Test
  void nodePackagesHaveNoCycle() {
    slices().matching("io.flotilla.node.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyAssemblersAndReportersUseNodeContext() {
    noClasses()
        .that(
            not(
                belongToAnyOf(
                    NodeContext.class,
                    Node.class,
                    ReplicaHost.class,
                    Replica.class,
                    DataGroup.class,
                    NodeObserver.class)))
        .and(not(name("io.flotilla.node.NodeReporter")))
        .should()
        .dependOnClassesThat(belongToAnyOf(NodeContext.class))
        .check(CLASSES);
  }

  @Test
  void appendsDoNotDependOnReads() {
    noClasses()
        .that()
        .resideInAPackage("io.flotilla.node.append..")
        .should()
        .dependOnClassesThat(resideInAPackage("io.flotilla.node.read.."))
        .check(CLASSES);
  }

  @Test
  void clientAndBenchUseNoServerCode() {
    assertDependencies("client", List.of("client"));
    assertDependencies("bench", List.of("client", "bench"));
  }

  @Test
  void kafkaReachesNodeOnlyThroughCommonInterfaces() {
    assertDependencies("kafka", List.of("schema", "common", "security", "kafka"));
    assertDependencies("security", List.of("common", "security"));
  }

  @Test
  void kafkaPackagesHaveNoCycle() {
    slices().matching("io.flotilla.kafka.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void raftDependsOnlyOnAnnotations() {
    classes()
        .that()
        .resideInAPackage("io.flotilla.raft..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "io.flotilla.raft..", "io.flotilla.schema..", "java..", "org.jspecify..")
        .check(CLASSES);
  }

  @Test
  void deterministicModulesUseNoTypeForTimeThreadsRandomnessOrIo() {
    noClasses()
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.security..",
                    "java.time..",
                    "java.util.concurrent..",
                    "io.netty..")
                .or(nameMatching("java\\.lang\\.(Thread|Process|Runtime\\b).*"))
                .or(
                    nameMatching(
                        "java\\.util\\.(Random|SplittableRandom|Timer|Date|Calendar|IdentityHashMap|WeakHashMap|random\\.RandomGeneratorFactory)"))
                .and(not(nameMatching(".*Exception")))
                .and(
                    not(
                        belongToAnyOf(
                            ByteArrayInputStream.class,
                            ByteArrayOutputStream.class,
                            InputStream.class,
                            OutputStream.class,
                            BufferedOutputStream.class,
                            DigestOutputStream.class,
                            MessageDigest.class,
                            Closeable.class,
                            Serializable.class,
                            Duration.class,
                            TimeUnit.class,
                            AtomicReference.class))))
        .check(DETERMINISTIC_CLASSES);
  }

  @Test
  void deterministicModulesCallNoNondeterministicMember() {
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "the target matches " + NONDETERMINISTIC_MEMBERS,
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_MEMBERS.matcher(access.getTarget().getFullName()).matches()))
        .check(DETERMINISTIC_CLASSES);
  }

  @Test
  void deterministicModulesShareOnlyClusterViewCommitQueueAndReserveBetweenThreads() {
    // The reserve is part of a Disk, which all I/O threads use.
    String reserveClass = "io.flotilla.storage.reserve.SpaceReserve";
    noClasses()
        .that(not(name("io.flotilla.storage.wal.CommitQueue")))
        .should()
        .dependOnClassesThat(belongToAnyOf(AtomicReference.class))
        .check(DETERMINISTIC_CLASSES);
    fields()
        .that()
        .haveModifier(VOLATILE)
        .should()
        .haveFullName("io.flotilla.cluster.RouteTable.view")
        .orShould()
        .haveFullName(reserveClass + ".lastAvailableBytes")
        .check(DETERMINISTIC_CLASSES);
    noMethods()
        .that()
        .areNotDeclaredIn(reserveClass)
        .and()
        // The node thread reserves the records of a Fetch, and an event loop releases them.
        .areNotDeclaredIn("io.flotilla.common.runtime.SharedBudget")
        .should()
        .haveModifier(SYNCHRONIZED)
        .check(DETERMINISTIC_CLASSES);
  }

  @Test
  void deterministicModulesHaveNoAssignableStaticField() {
    fields().that().haveModifier(STATIC).should().haveModifier(FINAL).check(DETERMINISTIC_CLASSES);
  }

  private static void assertDependencies(String module, List<String> allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages(List.of(module)))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.flotilla..")
                .and(not(resideInAnyPackage(getPackages(allowedModules)))))
        .check(CLASSES);
  }

  private static String[] getPackages(List<String> modules) {
    return modules.stream().map(module -> "io.flotilla." + module + "..").toArray(String[]::new);
  }
}
