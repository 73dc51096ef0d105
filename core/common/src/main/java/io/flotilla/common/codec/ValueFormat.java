package io.flotilla.common.codec;

import io.flotilla.schema.FormatVersion;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The encoding of one Java type in each format version. */
public interface ValueFormat {
  int getSize(Object value, int version);

  void write(Object value, int version, ByteBuffer target);

  Object read(int version, ByteBuffer source);

  /** Returns the lowest version that can represent {@code value}. */
  default int getRequiredVersion(Object value) {
    return FormatVersion.FIRST;
  }

  /** Returns whether any value requires more than the first version. */
  default boolean isExtended() {
    return false;
  }

  /** Returns the zero or empty value, or null if the type has none. */
  default @Nullable Object findEmptyValue() {
    return null;
  }
}
