package io.flotilla.common.codec;

import static java.util.Objects.requireNonNull;

import io.flotilla.schema.FormatVersion;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record's components in declaration order. A presence byte precedes each nullable one. Public
 * only because {@link RecordFormatCompiler} defines the subclasses in the records' packages.
 */
public abstract class RecordFormat implements ValueFormat {
  /** {@code emptyValue} is the value in data older than {@code sinceVersion}. */
  public record Component(
      RecordComponent declaration,
      ValueFormat format,
      boolean nullable,
      int sinceVersion,
      @Nullable Object emptyValue) {
    static Component create(RecordComponent declaration) {
      ValueFormat format = CompositeFormats.getFormat(declaration.getGenericType());
      boolean nullable =
          !declaration.getType().isPrimitive()
              && declaration.getAnnotatedType().isAnnotationPresent(Nullable.class);
      var component =
          new Component(
              declaration,
              format,
              nullable,
              TaggedFormat.getSinceVersion(declaration),
              nullable ? null : format.findEmptyValue());
      if (component.isAdded() && !nullable && component.emptyValue == null) {
        throw new IllegalArgumentException(
            "An added component of this type must be @Nullable: component=" + declaration);
      }
      return component;
    }

    boolean isAdded() {
      return sinceVersion > FormatVersion.FIRST;
    }

    boolean isExtended() {
      return isAdded() || format.isExtended();
    }
  }

  private final Component[] components;

  protected RecordFormat(List<Component> components) {
    this.components = components.toArray(Component[]::new);
  }

  static RecordFormat create(Class<?> type) {
    return RecordFormatCompiler.compileFormat(
        type,
        Arrays.stream(requireNonNull(type.getRecordComponents())).map(Component::create).toList());
  }

  @Override
  public final boolean isExtended() {
    return Arrays.stream(components).anyMatch(Component::isExtended);
  }

  protected final ValueFormat getFormat(int index) {
    return components[index].format;
  }

  protected final @Nullable Object getEmptyValue(int index) {
    return components[index].emptyValue;
  }

  /**
   * Returns the lowest version that can represent {@code value} as the component at {@code index}.
   */
  protected final int getComponentVersion(int index, @Nullable Object value) {
    Component component = components[index];
    return value == null || (component.isAdded() && Objects.deepEquals(value, component.emptyValue))
        ? FormatVersion.FIRST
        : Math.max(component.sinceVersion, component.format.getRequiredVersion(value));
  }

  protected final RuntimeException createNullException(int index) {
    return new IllegalArgumentException(
        "Null value: component=" + components[index].declaration.getAccessor());
  }

  protected final RuntimeException createConstructorException(Throwable cause) {
    return new MalformedDataException("Invalid components: " + cause.getMessage(), cause);
  }
}
