package io.flotilla.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A child process whose output goes to files. */
final class TestProcess implements AutoCloseable {
  private static final long EXIT_TIMEOUT_MINUTES = 10;

  private final List<String> command;
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;

  TestProcess(Path directory, Map<String, String> environment, List<String> command)
      throws IOException {
    this.command = command;
    outputFile = Files.createTempFile(directory, "stdout", ".txt");
    errorFile = Files.createTempFile(directory, "stderr", ".txt");
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().putAll(environment);
    process = builder.start();
  }

  OutputStream getInput() {
    return process.getOutputStream();
  }

  TestProcess writeInput(String text) throws IOException {
    getInput().write(text.getBytes(UTF_8));
    getInput().flush();
    return this;
  }

  long getPid() {
    return process.pid();
  }

  boolean isRunning() {
    return process.isAlive();
  }

  /** Sends SIGTERM. */
  TestProcess requestTermination() {
    process.toHandle().destroy();
    return this;
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  /** Closes standard input and waits. No command may print a stack trace. */
  TestProcess assertExitCode(int expectedCode) throws IOException, InterruptedException {
    getInput().close();
    assertThat(process.waitFor(EXIT_TIMEOUT_MINUTES, TimeUnit.MINUTES))
        .as("%s exits:%n%s", command, readErrors())
        .isTrue();
    assertThat(process.exitValue())
        .as("exit code of %s:%n%s%n%s", command, readErrors(), readOutput())
        .isEqualTo(expectedCode);
    assertThat(readErrors()).doesNotContain("\tat ");
    return this;
  }

  String readOutput() throws IOException {
    return new String(Files.readAllBytes(outputFile), UTF_8);
  }

  String readErrors() throws IOException {
    return new String(Files.readAllBytes(errorFile), UTF_8);
  }

  /** Fails unless standard output is exactly one JSON document. */
  JsonNode readJson() throws IOException {
    return JsonMapper.shared()
        .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .readTree(readOutput());
  }

  /** SIGTERM comes first, so that a demo can stop its nodes. */
  @Override
  public void close() {
    process.destroy();
    process.onExit().completeOnTimeout(process, 30, TimeUnit.SECONDS).join().destroyForcibly();
  }
}
