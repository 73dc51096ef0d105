package io.flotilla.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A failed operation. The message is meant for users. */
public class ClientException extends RuntimeException {
  public ClientException(String message) {
    super(message);
  }

  /** Waits for {@code future} and throws its {@code ClientException} without a wrapper. */
  public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
