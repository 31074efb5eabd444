package dev.ledgerline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Python package, installed from the archive's wheel far from the checkout, against its coordinators. */
@Timeout(600)
class PythonPackageIT {
    private static final String PYTHON = Objects.requireNonNullElse(System.getenv("PACKAGE_PYTHON"), "");

    @TempDir
    Path folder;

    private final List<Run> started = new ArrayList<>();

    private record Run(Process process, Path log) {
        String output() throws IOException, InterruptedException {
            int status = process.waitFor();
            String output = Files.readString(log);
            assertThat(status).as(output).isZero();
            return output;
        }
    }

    @AfterEach
    void stopAll() {
        for (Run run : started) {
            run.process().descendants().forEach(ProcessHandle::destroyForcibly);
            run.process().destroyForcibly();
        }
    }

    @Test
    void theInstalledWheelPassesItsTests() throws Exception {
        assumeTrue(Files.isRegularFile(Path.of(PYTHON)), "PACKAGE_PYTHON does not name a Python");
        start("tar", "-xzf", System.getProperty("archive"), "--strip-components=1")
                .output();
        start("cp", "-R", Path.of("../python").toAbsolutePath().toString(), "source")
                .output();
        python("pip wheel --no-index --no-deps --no-build-isolation --no-cache-dir --wheel-dir wheels ./source")
                .output();
        assertThat(recordOf(folder.resolve("python"))).isEqualTo(recordOf(folder.resolve("wheels")));
        python("pip install --no-index --no-deps --find-links python --target site ledgerline")
                .output();
        assertThat(folder.resolve("site/ledgerline/py.typed")).exists();

        List<Run> suites = new ArrayList<>();
        for (String tests : List.of(
                "test_table",
                "test_keys test_members test_scan",
                "test_vectors test_changed_rows test_folder",
                "test_changes",
                "test_workers test_client",
                "test_crc32c test_stores.DirectoryTest",
                "test_stores.S3Test")) {
            suites.add(python("unittest " + tests));
        }
        for (Run suite : suites) {
            assertThat(suite.output()).containsPattern("Ran [1-9]|skipped");
        }
    }

    @Test
    void thePackageInstallsFromAGitUrl() throws Exception {
        assumeTrue(Files.isRegularFile(Path.of(PYTHON)), "PACKAGE_PYTHON does not name a Python");
        String commit = "git init repository && cd repository && cp -R \"$0\" . && git add ."
                + " && git -c user.name=test -c user.email=test@localhost commit --no-gpg-sign --no-verify -m package";
        start("sh", "-c", commit, Path.of("../python").toAbsolutePath().toString())
                .output();
        python("pip install --no-index --no-deps --no-build-isolation --no-cache-dir --target site git+"
                        + folder.resolve("repository").toUri() + "#subdirectory=python")
                .output();
        assertThat(start(PYTHON, "-c", "import ledgerline; print(ledgerline.__file__)")
                        .output())
                .contains(folder.resolve("site").toString());
    }

    /** The hashes of the package's files and of its metadata, in the one wheel of a folder. */
    private static List<String> recordOf(Path wheels) throws IOException {
        try (Stream<Path> files = Files.list(wheels);
                ZipFile wheel = new ZipFile(files.findAny().orElseThrow().toFile())) {
            ZipEntry record = wheel.stream()
                    .filter(entry -> entry.getName().endsWith("/RECORD"))
                    .findAny()
                    .orElseThrow();
            return new String(wheel.getInputStream(record).readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.matches(".*\\.dist-info/(WHEEL|top_level.txt),.*"))
                    .sorted()
                    .toList();
        }
    }

    private Run python(String moduleAndArguments) throws IOException {
        return start(Stream.concat(Stream.of(PYTHON, "-m"), Stream.of(moduleAndArguments.split(" ", -1)))
                .toArray(String[]::new));
    }

    private Run start(String... command) throws IOException {
        Path log = Files.createTempFile(folder, "output", ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment()
                .putAll(Map.of(
                        "LEDGERLINE",
                        folder.resolve("bin/ledgerline").toString(),
                        "XDG_CACHE_HOME",
                        folder.resolve("cache").toString(),
                        "PYTHONPATH",
                        folder.resolve("site") + ":" + folder.resolve("source/tests"),
                        "PYTHONUTF8",
                        "1"));
        Run run = new Run(builder.start(), log);
        started.add(run);
        return run;
    }
}
