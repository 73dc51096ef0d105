package io.flotilla.bench;

import io.flotilla.client.ClientException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The flags, the output and the error handling that {@code bench} and {@code verify} share. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class MeasurementCommand implements Callable<Integer> {
  static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  @Spec CommandSpec spec;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:FLOTILLA_BOOTSTRAP:-127.0.0.1:9092}",
      description = "Kafka addresses (default: FLOTILLA_BOOTSTRAP or 127.0.0.1:9092).")
  String bootstrapServers;

  @Mixin final CredentialFlags credentialFlags = new CredentialFlags();

  @Option(names = "--json", description = "Print one JSON document.")
  boolean json;

  /** Returns the exit status. */
  abstract int runCommand() throws IOException;

  @Override
  public Integer call() {
    try {
      return runCommand();
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage());
    } catch (NoSuchFileException exception) {
      printMessage("error: No such file or directory: " + exception.getFile());
    } catch (IOException | UncheckedIOException | ClientException | KafkaException exception) {
      printMessage("error: " + exception.getMessage());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  void printResult(Object document, String text) {
    PrintWriter output = spec.commandLine().getOut();
    output.print(json ? JSON.writeValueAsString(document) + "\n" : text);
    output.flush();
  }

  void printMessage(String message) {
    spec.commandLine().getErr().println(message);
    spec.commandLine().getErr().flush();
  }
}
