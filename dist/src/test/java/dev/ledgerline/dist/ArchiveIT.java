package dev.ledgerline.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The archive, unpacked far from the checkout and reached through a link, as an operator would install it. */
@Timeout(600)
class ArchiveIT {
    @TempDir
    static Path folder;

    private static Path home;
    private static Product product;
    private static Service coordinator;

    @BeforeAll
    static void install() throws Exception {
        home = Files.createDirectory(folder.resolve("with space"));
        outputOf(new ProcessBuilder(
                "tar", "-xzf", System.getProperty("archive"), "--strip-components=1", "-C", home.toString()));
        product = new Product(
                Files.createSymbolicLink(folder.resolve("ledgerline"), home.resolve("bin/ledgerline")), folder);
        product.environment().put("XDG_CACHE_HOME", folder.resolve("cache").toString());
        coordinator = product.coordinator(product.store());
        product.environment().put("LEDGERLINE_COORDINATOR", coordinator.url());
    }

    @AfterAll
    static void stopAll() {
        product.close();
    }

    private static String outputOf(ProcessBuilder command) throws Exception {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static void assumeInstalled(String... programs) throws Exception {
        for (String program : programs) {
            assumeTrue(
                    new ProcessBuilder("bash", "-c", "command -v " + program)
                                    .start()
                                    .waitFor()
                            == 0,
                    program + " is not on the PATH");
        }
    }

    @Test
    void everyCommandLoadsAndCompletes() throws Exception {
        Path script = Files.writeString(folder.resolve("completion.bash"), product.output("completion"));
        String complete =
                "source \"$0\"; COMP_WORDS=(ledgerline query --coo); COMP_CWORD=2; COMP_LINE='ledgerline query --coo'; _complete_ledgerline; echo $COMPREPLY";

        assertThat(outputOf(new ProcessBuilder("bash", "-c", complete, script.toString())))
                .contains("--coordinator");
        for (String command : List.of("import", "bench", "synth", "worker")) {
            assertThat(product.output(command, "--help")).startsWith("Usage: ledgerline " + command);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bash --norc | ledgerline vac                    | vacuum
            bash --norc | ledgerline files t --format ar    | arrow
            bash --norc | ledgerline append t complete-m    | complete-me.csv
            bash --norc | ledgerline verify --store complet | complete-me.csv
            zsh -f      | ledgerline query --coo            | --coordinator
            zsh -f      | ledgerline append t complete-m    | complete-me.csv
            """)
    void theTabKeyCompletesInARealShell(String shell, String typed, String completed) throws Exception {
        assumeInstalled("script", shell.split(" ", -1)[0]);
        Path keyboard = Files.createTempDirectory(folder, "shell");
        Files.createFile(keyboard.resolve("complete-me.csv"));
        Files.writeString(keyboard.resolve("loaded"), product.output("completion"));
        // The function stands in for the command, and shows the line as the shell has completed it.
        Path keys = Files.writeString(
                keyboard.resolve("keys"),
                "source ./loaded; ledgerline() { echo \"ran: $*\"; }\n" + typed + "\t\nexit\n");
        ProcessBuilder terminal = new ProcessBuilder("script", "-qc", shell, "/dev/null");
        terminal.environment().putAll(Map.of("HOME", keyboard.toString(), "TERM", "xterm"));

        assertThat(outputOf(terminal.directory(keyboard.toFile()).redirectInput(keys.toFile())))
                .containsPattern("ran: .*" + completed);
    }

    @Test
    void everyPageThatTheManualLinksToIsInTheArchive() throws IOException {
        Pattern link = Pattern.compile("]\\(([^#:)]+\\.md)[#)]");
        try (Stream<Path> top = Files.list(home);
                Stream<Path> docs = Files.list(home.resolve("docs"))) {
            assertThat(Stream.concat(top, docs).filter(page -> page.toString().endsWith(".md")))
                    .isNotEmpty()
                    .allSatisfy(page -> assertThat(
                                    link.matcher(Files.readString(page)).results())
                            .allSatisfy(found -> assertThat(page.resolveSibling(found.group(1)))
                                    .exists()));
        }
    }

    @Test
    void systemdAcceptsTheUnits() throws Exception {
        assumeInstalled("systemd-analyze");
        for (String name : List.of("ledgerline-coordinator.service", "ledgerline-worker.service")) {
            String unit = Files.readString(home.resolve("ops").resolve(name));
            Path installed =
                    Files.writeString(folder.resolve(name), unit.replace("/opt/ledgerline/bin", folder.toString()));

            assertThat(outputOf(new ProcessBuilder("systemd-analyze", "verify", installed.toString())))
                    .doesNotContain(name);
        }
    }

    @Test
    void aCoordinatorTakesTheUnitsVariablesAndEndsWithTheStatusesThatTheUnitNames() throws Exception {
        ProcessBuilder command = product.command("coordinator");
        command.environment()
                .put("LEDGERLINE_LOCAL_DIR", folder.resolve("unit-local").toString());
        command.environment().put("LEDGERLINE_LISTEN", "127.0.0.1:0");
        int withoutAStore = product.start(command).waitFor();
        command.environment()
                .put("LEDGERLINE_STORE", folder.resolve("unit-store").toString());
        Process serving = product.start(command.redirectOutput(ProcessBuilder.Redirect.PIPE));
        assertThat(serving.inputReader().readLine()).startsWith("Serving at");
        serving.destroy();

        assertThat(Files.readAllLines(home.resolve("ops/ledgerline-coordinator.service")))
                .contains("RestartPreventExitStatus=" + withoutAStore, "SuccessExitStatus=" + serving.waitFor());
    }

    @Test
    void rowsGoInAndComeOut() throws IOException {
        Files.writeString(folder.resolve("rows.csv"), "id,kg\n1,2.5\n2,4\n");

        product.output("append", "rows", "rows.csv");

        assertThat(product.output("query", "--format", "csv", "SELECT sum(kg) AS kg FROM rows")
                        .lines())
                .containsExactly("kg", "6.5");
    }

    @Test
    void theLaunchersProcessIsTheCoordinatorAndHasNoEngineOnItsClassPath() throws IOException {
        assertThat(coordinator.process().info().command().orElseThrow()).endsWith("java");
        try (Stream<Path> jars = Files.list(home.resolve("lib/ledgerline-cli"))) {
            assertThat(jars.map(jar -> jar.getFileName().toString()))
                    .isNotEmpty()
                    .noneMatch(name -> name.matches(".*(duckdb|hadoop|spark).*"));
        }
    }

    @Test
    void theExampleProjectNeedsOnlyTheClientAndWhatItDependsOn() throws Exception {
        String classPath;
        try (Stream<Path> jars = Files.list(home.resolve("lib/ledgerline-cli"))) {
            classPath = jars.filter(jar -> jar.getFileName()
                            .toString()
                            .matches("(ledgerline-(api|client)|jackson|httpcore5|jspecify)-.*"))
                    .map(Path::toString)
                    .collect(Collectors.joining(File.pathSeparator));
        }
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        String output = outputOf(new ProcessBuilder(
                java,
                "-cp",
                classPath,
                "../examples/java-client/src/main/java/com/example/Ingest.java",
                coordinator.url()));

        assertThat(output.lines()).containsExactly("Committed version 1", "To read: heavy.parquet");
    }
}
