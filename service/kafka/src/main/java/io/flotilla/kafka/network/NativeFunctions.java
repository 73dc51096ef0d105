package io.flotilla.kafka.network;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Finds the functions of the C library. */
public final class NativeFunctions {
  private NativeFunctions() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  public static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
