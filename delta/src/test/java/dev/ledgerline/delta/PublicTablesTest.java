package dev.ledgerline.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.delta.importer.DeltaImport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.delta.DeltaLog;
import org.apache.spark.sql.delta.actions.AddFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The test tables of Delta Lake, Delta Kernel and delta-rs, which are kept beside the repository. */
@EnabledIf(value = "tablesArePresent", disabledReason = "../shared/delta-tables.tar.gz is absent")
class PublicTablesTest {
    private static final Path ARCHIVE = Path.of(System.getProperty("shared", "../../shared"), "delta-tables.tar.gz");

    private static Path tables;

    static boolean tablesArePresent() {
        return Files.isRegularFile(ARCHIVE);
    }

    @BeforeAll
    static void unpack(@TempDir Path folder) throws Exception {
        Programs.run(new ProcessBuilder("tar", "-xzf", ARCHIVE.toString(), "-C", folder.toString()));
        tables = folder.resolve("delta-tables");
    }

    static Stream<Arguments> expected() throws IOException {
        return Files.readAllLines(tables.resolve("expected.tsv"), UTF_8).stream()
                .skip(1)
                .map(line -> line.split("\t"))
                .map(row -> Arguments.of(row[0], Long.valueOf(row[1]), Long.valueOf(row[2]), row[3], row[4]));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("expected")
    void eachImportsWithDeltasFilesAndExportsWithItsRows(
            String name, long version, long liveFiles, String pathsHash, String rows, @TempDir Path folder)
            throws Exception {
        Path source = tables.resolve(name);
        Map<Path, Long> untouched = Workspace.stamps(source);
        try (Workspace workspace = new Workspace(folder)) {
            DeltaImport.Result result = workspace.importFrom(source, ZoneOffset.UTC);

            assertThat(result.deltaVersion()).isEqualTo(version);
            assertThat(result.liveFiles()).isEqualTo(liveFiles);
            assertThat(workspace.files().values())
                    .filteredOn(file -> file.has("root"))
                    .map(file -> file.get("path").asText())
                    .containsExactlyInAnyOrderElementsOf(pathsWithoutDeletionVectors(source, pathsHash));
            assertThat(Workspace.stamps(source)).isEqualTo(untouched);
            if (!rows.equals("-")) {
                Path exported = workspace.export();
                assertThat(Delta.rows(exported)).hasSize(Integer.parseInt(rows)).isEqualTo(Delta.rows(source));
                assertThat(Delta.countRowsWithKernel(exported)).isEqualTo(Long.parseLong(rows));
            }
        }
    }

    /** Spark lists the files, and the hash shows that it agrees with Delta Kernel and delta-rs. */
    private static List<String> pathsWithoutDeletionVectors(Path source, String pathsHash) throws Exception {
        List<AddFile> files = DeltaLog.forTable(Delta.spark(), source.toString())
                .unsafeVolatileSnapshot()
                .allFiles()
                .collectAsList();
        byte[] paths = String.join(
                        "\n", files.stream().map(AddFile::path).sorted().toList())
                .getBytes(UTF_8);
        assertThat(MessageDigest.getInstance("SHA-256").digest(paths))
                .asHexString()
                .isEqualToIgnoringCase(pathsHash);
        return files.stream()
                .filter(file -> file.deletionVector() == null)
                .map(file -> URI.create(file.path()).getPath())
                .toList();
    }
}
