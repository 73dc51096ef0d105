package io.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.DirectoryStore;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.common.log.Topic;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetMonitorTest {
  @Test
  void oneSlowListingDoesNotDelayTheNextCheck(@TempDir Path target) throws Exception {
    var source = new InMemoryNode();
    source.topic = new Topic("auth", UUID.randomUUID(), new int[] {0});
    source.runBackup(target);
    var store = new DirectoryStore(target);
    var slowListing = new CountDownLatch(1);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("listObjects") && slowListing.getCount() > 0) {
            Thread.sleep(3000);
            slowListing.countDown();
          }
          return method.invoke(store, arguments);
        };
    var monitor =
        new TargetMonitor(
            new BackupReader(
                (ObjectStore)
                    Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler)));
    monitor.startCheckIfDue(1);
    slowListing.await();
    Files.delete(target.resolve("manifests/000000000001"));

    // A pause that followed from the slow listing would take 40 s.
    assertThatThrownBy(
            () -> {
              for (int run = 0; run < 200; run++) {
                monitor.collectResult();
                monitor.startCheckIfDue(1);
                Thread.sleep(100);
              }
            })
        .hasMessageContaining("manifests/000000000001 is missing");
  }
}
