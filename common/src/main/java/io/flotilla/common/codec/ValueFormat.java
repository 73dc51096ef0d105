package io.flotilla.common.codec;

import java.nio.ByteBuffer;

/** The encoding of one Java type. */
interface ValueFormat {
  int getSize(Object value);

  void write(Object value, ByteBuffer target);

  Object read(ByteBuffer source);
}
