package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.check.history.History;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import dev.ledgerline.check.judge.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PromisesTest {
    @Test
    void everyPromiseIsKeptWhileCoordinatorsAreKilledPausedAndWiped(@TempDir Path directory) throws Exception {
        Verdict verdict = CommandLine.populateCommand(
                        new LocalCommand(),
                        "--launcher=../../ledgerline",
                        "--directory=" + directory,
                        "--seconds=40",
                        "--writers=100",
                        "--rate=40",
                        "--files=10000",
                        "--retention=20")
                .check();

        assertAllTriedAndKept(verdict);
    }

    @Test
    void everyPromiseIsKeptOnS3WhileCoordinatorsAreCutOff(@TempDir Path directory) throws Exception {
        assumeTrue(
                run(directory, "unshare", "--net", "sh", "-c", "command -v minio && nft list tables && ip link") == 0,
                "This needs root, MinIO, nftables and iproute2.");
        // The launcher builds the product if it must, which it cannot do without a network.
        assertThat(run(directory, "../../ledgerline", "worker", "--help")).isZero();

        int status = run(
                directory,
                "unshare",
                "--net",
                "sh",
                "-c",
                "ip link set lo up && exec \"$@\"",
                "check",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx3g",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Check.class.getName(),
                "local",
                "--launcher=../../ledgerline",
                "--directory=" + directory,
                "--minio=minio",
                "--partitions",
                "--seconds=120",
                "--writers=100",
                "--rate=40",
                "--files=10000");

        String output = Files.readString(directory.resolve("output"));
        Matcher history = Pattern.compile("Recording in (.+)").matcher(output);
        assertThat(status <= 1 && output.contains(" checks ") && history.find())
                .as("%s", output)
                .isTrue();
        assertAllTriedAndKept(Judge.judge(History.read(List.of(Path.of(history.group(1))))));
    }

    @Test
    void noPromiseIsBrokenWhileThisReleaseIsUpgradedToItself(@TempDir Path directory) throws Exception {
        Verdict verdict = CommandLine.populateCommand(
                        new LocalCommand(),
                        "--launcher=../../ledgerline",
                        "--upgrade-from=../../verification/../ledgerline",
                        "--directory=" + directory,
                        "--seconds=5",
                        "--writers=20",
                        "--rate=20",
                        "--files=1000")
                .check();

        assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.OUTAGE);
        assertThat(verdict.toString()).contains("3 faults");
    }

    private static void assertAllTriedAndKept(Verdict verdict) {
        System.out.println(verdict);
        // Other tests share the cores, so the 3 s are left to a run by hand. Ten times as much counts as a hang.
        assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.OUTAGE);
        assertThat(Promise.values())
                .allSatisfy(promise ->
                        assertThat(verdict.checks(promise)).as("%s", promise).isPositive());
    }

    private static int run(Path directory, String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(
                        Stream.concat(Stream.of("env"), Stream.of(command)).toList())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile())
                .start()
                .waitFor();
    }
}
