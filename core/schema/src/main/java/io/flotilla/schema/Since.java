package io.flotilla.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format version that added a record component, a subtype or an enum constant. In older data,
 * such a component is 0, false, null or empty. Code may give it another value, or use such a
 * subtype or constant, only if the cluster has that format version.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
