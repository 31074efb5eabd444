package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.check.history.History;
import dev.ledgerline.check.judge.Judge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PromisesOnS3Test {
    @Test
    void everyPromiseIsKeptOnS3WhileCoordinatorsAreCutOff(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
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
        PromisesTest.assertAllTriedAndKept(Judge.judge(History.read(List.of(Path.of(history.group(1))))));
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
