package io.flotilla.common.consumer;

import org.jspecify.annotations.Nullable;

/** The result of a consumer group request. {@code value} is present if {@code error} is NONE. */
public record GroupResult<T>(GroupError error, @Nullable T value) {
  public static <T> GroupResult<T> createSuccess(T value) {
    return new GroupResult<>(GroupError.NONE, value);
  }

  public static <T> GroupResult<T> createFailure(GroupError error) {
    return new GroupResult<>(error, null);
  }
}
