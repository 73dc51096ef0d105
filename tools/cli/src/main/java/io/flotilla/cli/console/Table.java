package io.flotilla.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Text in left-aligned columns. */
public final class Table {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();

  public Table addRow(@Nullable Object... cells) {
    rows.add(Arrays.stream(cells).map(Formats::formatValue).toList());
    return this;
  }

  /** Returns the rows, without a line ending after the last. */
  @Override
  public String toString() {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String formatRow(List<String> row, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      line.append(cell).repeat(' ', widths[column] - cell.length() + COLUMN_GAP);
    }
    return line.toString().stripTrailing();
  }
}
