package io.flotilla.schema;

/**
 * The software of a node.
 *
 * @param formatVersion the latest format version that it supports
 */
public record Release(String name, int formatVersion) {
  public static final Release CURRENT = new Release("0.5.0", FormatVersion.LATEST);
}
