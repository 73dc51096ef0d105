package io.flotilla.common.codec;

import static java.util.Objects.requireNonNull;

import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.reflect.AnnotatedElement;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** An enum or a sealed interface: the {@link Tag} of the constant or subtype, then its content. */
final class TaggedFormat implements ValueFormat {
  private record Variant(int tag, int sinceVersion, ValueFormat format, boolean extended) {}

  /** An enum constant, which has no content. */
  private record ConstantFormat(Object constant) implements ValueFormat {
    @Override
    public int getSize(Object value, int version) {
      return 0;
    }

    @Override
    public void write(Object value, int version, ByteBuffer target) {}

    @Override
    public Object read(int version, ByteBuffer source) {
      return constant;
    }
  }

  private final Int2ObjectMap<Variant> variantsByTag = new Int2ObjectOpenHashMap<>();

  /** The key is an enum constant or a record class. */
  private final Map<Object, Variant> variantsByKey = new HashMap<>();

  private TaggedFormat() {}

  static TaggedFormat createForEnum(Class<?> type) {
    var format = new TaggedFormat();
    for (Object constant : requireNonNull(type.getEnumConstants())) {
      try {
        format.addVariant(
            constant, type.getField(((Enum<?>) constant).name()), new ConstantFormat(constant));
      } catch (NoSuchFieldException e) {
        throw new LinkageError("No field: constant=" + constant, e);
      }
    }
    return format;
  }

  static TaggedFormat createForSealedInterface(Class<?> type) {
    var format = new TaggedFormat();
    format.addSubtypes(type);
    return format;
  }

  static int getSinceVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? FormatVersion.FIRST : since.value();
  }

  @Override
  public int getSize(Object value, int version) {
    return Integer.BYTES + getVariant(value).format.getSize(value, version);
  }

  @Override
  public void write(Object value, int version, ByteBuffer target) {
    Variant variant = getVariant(value);
    variant.format.write(value, version, target.putInt(variant.tag));
  }

  @Override
  public Object read(int version, ByteBuffer source) {
    int tag = source.getInt();
    Variant variant = variantsByTag.get(tag);
    if (variant == null || variant.sinceVersion > version) {
      throw new MalformedDataException(
          "Unknown subtype or constant: tag=%d version=%d".formatted(tag, version));
    }
    return variant.format.read(version, source);
  }

  @Override
  public int getRequiredVersion(Object value) {
    Variant variant = getVariant(value);
    return variant.extended
        ? Math.max(variant.sinceVersion, variant.format.getRequiredVersion(value))
        : variant.sinceVersion;
  }

  @Override
  public boolean isExtended() {
    return variantsByTag.values().stream()
        .anyMatch(variant -> variant.sinceVersion > FormatVersion.FIRST || variant.extended);
  }

  private void addSubtypes(Class<?> type) {
    for (Class<?> subtype : requireNonNull(type.getPermittedSubclasses())) {
      if (subtype.isInterface()) {
        addSubtypes(subtype);
      } else {
        addVariant(subtype, subtype, CompositeFormats.getFormat(subtype));
      }
    }
  }

  private void addVariant(Object key, AnnotatedElement declaration, ValueFormat format) {
    Tag tag = declaration.getAnnotation(Tag.class);
    if (tag == null || variantsByTag.containsKey(tag.value())) {
      throw new IllegalArgumentException("Missing or duplicate @Tag: declaration=" + declaration);
    }
    var variant =
        new Variant(tag.value(), getSinceVersion(declaration), format, format.isExtended());
    variantsByTag.put(variant.tag, variant);
    variantsByKey.put(key, variant);
  }

  private Variant getVariant(Object value) {
    return requireNonNull(variantsByKey.get(value instanceof Enum<?> ? value : value.getClass()));
  }
}
