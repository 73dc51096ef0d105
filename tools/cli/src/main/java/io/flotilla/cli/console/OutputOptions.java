package io.flotilla.cli.console;

import io.flotilla.server.admin.AdminJson;
import picocli.CommandLine.Option;
import tools.jackson.databind.SerializationFeature;

/** Selects the format of standard output. Progress and errors always go to standard error. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  /** As {@link #printResult}, for one of a series of documents, each on one line. */
  public void printLine(Object document, Object text) {
    System.out.println(
        json
            ? AdminJson.MAPPER
                .writer()
                .without(SerializationFeature.INDENT_OUTPUT)
                .writeValueAsString(document)
            : text);
  }

  /** Prints {@code document} as JSON, or the string form of {@code text}. */
  public void printResult(Object document, Object text) {
    System.out.println(json ? AdminJson.MAPPER.writeValueAsString(document) : text);
  }
}
