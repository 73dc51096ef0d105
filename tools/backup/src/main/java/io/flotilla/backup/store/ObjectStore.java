package io.flotilla.backup.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalLong;

/** Immutable objects with names of the form {@code DIRECTORY/NAME}. Thread-safe. */
public interface ObjectStore {
  /**
   * A new object. It exists, whole and durably, after {@link #commitObject}, and otherwise not at
   * all.
   */
  interface Upload extends Closeable {
    void writeBytes(ByteBuffer bytes) throws IOException;

    /** Fails if the name is taken. */
    void commitObject() throws IOException;
  }

  /** Returns the target as the user has named it. */
  String getLocation();

  /** Returns the size at which a pack ends. An interruption discards as much per worker. */
  int getPackBytes();

  /** Precedes any upload. A store with a lock holds it until the result is closed. */
  Closeable beginWrites() throws IOException;

  Upload startUpload(String name) throws IOException;

  OptionalLong findSize(String name) throws IOException;

  byte[] readRange(String name, long position, int sizeBytes) throws IOException;

  /** Returns the sizes of the objects in {@code directory}, by their full names. */
  Map<String, Long> listObjects(String directory) throws IOException;
}
