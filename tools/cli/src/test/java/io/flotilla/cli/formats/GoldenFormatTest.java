package io.flotilla.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Release;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins every encoded type. {@code -Dgolden.update} rewrites the file of the latest version. */
final class GoldenFormatTest {
  /** Earlier releases tolerate no answer to these endpoints, and an outdated file. */
  private static final List<String> UNUSED_ENCODINGS =
      List.of("report-run ", "get-run-observations ", "voter-loss ", "WitnessedStarts.CODEC");

  private static GoldenFile goldenFile;

  @BeforeAll
  static void findCodecs() throws ReflectiveOperationException {
    goldenFile =
        new GoldenFile(
            new ClassFileImporter()
                    .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                    .importPackages("io.flotilla")
                    .stream()
                    .<Class<?>>map(JavaClass::reflect)
                    .toList());
  }

  @Test
  void keepsEveryEncodingOfEarlierVersions() throws Exception {
    for (int version = FormatVersion.FIRST; version < FormatVersion.LATEST; version++) {
      assertContainsLines(
          goldenFile.renderLines(version),
          Files.readAllLines(getPath(version)).stream()
              .filter(line -> UNUSED_ENCODINGS.stream().noneMatch(line::startsWith))
              .toList());
    }
  }

  @Test
  void matchesTheFileOfTheLatestVersion() throws Exception {
    Path path = getPath(FormatVersion.LATEST);
    List<String> lines = goldenFile.renderLines(FormatVersion.LATEST);
    if (Boolean.getBoolean("golden.update")) {
      Files.write(path, lines);
    }
    assertContainsLines(lines, Files.readAllLines(path));
    assertContainsLines(Files.readAllLines(path), lines);
  }

  @Test
  void releaseHasTheProjectVersion() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + Release.CURRENT.name() + "</version>");
  }

  private static Path getPath(int version) {
    return Path.of("src/test/resources/formats/version-%d.tsv".formatted(version));
  }

  private static void assertContainsLines(List<String> lines, List<String> expectedLines) {
    assertThat(expectedLines)
        .isNotEmpty()
        .filteredOn(line -> !lines.contains(line))
        .as("changed formats; see docs/development/formats.md")
        .isEmpty();
  }
}
