package io.flotilla.cli.console;

import io.flotilla.server.admin.AdminJson;
import picocli.CommandLine.Option;

/** Selects the format of standard output. Progress and errors always go to standard error. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  /** Prints {@code document} as JSON, or the string form of {@code text}. */
  public void printResult(Object document, Object text) {
    System.out.println(json ? AdminJson.MAPPER.writeValueAsString(document) : text);
  }
}
