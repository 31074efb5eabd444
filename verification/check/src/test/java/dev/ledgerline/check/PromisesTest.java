package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.judge.Promise;
import dev.ledgerline.check.judge.Verdict;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PromisesTest {
    @Test
    void everyPromiseIsKeptWhileCoordinatorsAreKilledPausedAndWiped(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        assertAllTriedAndKept(checkUnderFaults(directory));
    }

    @Test
    void alsoWithKeyColumnsAndDeletionVectors(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Verdict verdict = checkUnderFaults(directory, "--keys", "--vectors");

        assertAllTriedAndKept(verdict);
        assertThat(verdict.toString()).contains("To the keyed table", "deletion vectors were committed");
    }

    @Test
    void noPromiseIsBrokenWhileThisReleaseIsUpgradedToItself(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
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

    private static Verdict checkUnderFaults(Path directory, String... options) throws Exception {
        Stream<String> load = Stream.of(
                "--launcher=../../ledgerline",
                "--directory=" + directory,
                "--seconds=40",
                "--writers=100",
                "--rate=40",
                "--files=10000",
                "--retention=20");
        String[] arguments = Stream.concat(load, Stream.of(options)).toArray(String[]::new);
        return CommandLine.populateCommand(new LocalCommand(), arguments).check();
    }

    static void assertAllTriedAndKept(Verdict verdict) {
        System.out.println(verdict);
        // Other tests share the cores, so the 3 s are left to a run by hand. Ten times as much counts as a hang.
        assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.OUTAGE);
        assertThat(Promise.values())
                .allSatisfy(promise ->
                        assertThat(verdict.checks(promise)).as("%s", promise).isPositive());
    }
}
