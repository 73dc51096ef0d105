package io.flotilla.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
  private static final List<String> INITIALIZED_NAMES = new ArrayList<>();

  static class Listed {
    static {
      INITIALIZED_NAMES.add("Listed");
    }
  }

  interface UnlistedInterface {
    boolean INITIALIZED = INITIALIZED_NAMES.add("UnlistedInterface");

    default void causeInitialization() {}
  }

  static class UnlistedBase {
    static {
      INITIALIZED_NAMES.add("UnlistedBase");
    }
  }

  static class DeferredBase extends UnlistedBase implements UnlistedInterface {}

  /** The list denies its initializer, which only shows when the class is initialized. */
  static class Deferred extends DeferredBase {
    static {
      INITIALIZED_NAMES.add("Deferred");
    }
  }

  @Test
  void staticInitializersOfSupertypesAreNotDeferred() {
    var preloader =
        new ClassPreloader(
            List.of(
                Deferred.class.getName() + "(no method)",
                DeferredBase.class.getName() + "(no method)",
                "io.flotilla.MissingClass",
                Listed.class.getName()),
            () -> {});
    assertThat(INITIALIZED_NAMES).containsExactly("Listed", "UnlistedBase", "UnlistedInterface");

    preloader.initializeDeferredClasses();

    assertThat(INITIALIZED_NAMES).hasSize(4).endsWith("Deferred");
  }

  @Test
  void waitsForCompilerBeforeEachBatch() {
    var waitCount = new AtomicInteger();

    var _ =
        new ClassPreloader(Collections.nCopies(40, "java.lang.String"), waitCount::incrementAndGet);

    assertThat(waitCount).hasValue(3);
  }

  @Test
  void waitsForCompilerBeforeEachDeferredInterface() {
    var waitCount = new AtomicInteger();
    var preloader =
        new ClassPreloader(
            List.of("java.util.Set(no method)", "java.util.Map(no method)"),
            waitCount::incrementAndGet);
    waitCount.set(0);

    preloader.initializeDeferredClasses();

    assertThat(waitCount).hasValue(2);
  }
}
