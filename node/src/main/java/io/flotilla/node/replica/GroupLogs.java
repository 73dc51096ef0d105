package io.flotilla.node.replica;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.node.context.NodeContext;
import io.flotilla.storage.wal.Wal;
import io.flotilla.storage.wal.WalIdentity;
import io.flotilla.storage.wal.WalRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;

/** Creates a WAL for one replica in its own subdirectory. A restart does not recover it. */
final class GroupLogs {
  private GroupLogs() {}

  static SharedLog createLog(NodeContext context, long replicaId) {
    try {
      NodeRuntime runtime = createRuntime(context.getRuntime(), "log-" + replicaId);
      WalIdentity identity =
          new WalIdentity(context.getClusterId(), context.getNodeId(), replicaId);
      Wal.create(runtime, identity);
      WalRecovery recovery = Wal.open(runtime, context.getTuning().wal(), identity, (_, _) -> {});
      return SharedLog.create(((WalRecovery.Opened) recovery).wal());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NodeRuntime createRuntime(NodeRuntime parent, String directory) {
    return (NodeRuntime)
        Proxy.newProxyInstance(
            NodeRuntime.class.getClassLoader(),
            new Class<?>[] {NodeRuntime.class},
            (_, method, arguments) -> {
              Object result = method.invoke(parent, arguments);
              return result instanceof Disk disk ? createSubdirectory(disk, directory) : result;
            });
  }

  private static Disk createSubdirectory(Disk parent, String directory) throws IOException {
    parent.createDirectory(directory);
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                method.invoke(
                    parent,
                    Arrays.stream(arguments == null ? new Object[0] : arguments)
                        .map(value -> value instanceof String path ? directory + "/" + path : value)
                        .toArray()));
  }
}
