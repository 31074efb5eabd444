package dev.ledgerline.bench.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.Oracle;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.command.Product;
import dev.ledgerline.s3.S3Server;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands as users run them: through the launcher, with coordinators as real processes. */
class BenchCommandTest {
    @TempDir
    Path folder;

    private Product product;

    @BeforeEach
    void start() {
        product = Product.in(folder);
    }

    @AfterEach
    void stop() {
        product.close();
    }

    @Test
    void everyRouteOfTheTourIsServed() throws IOException {
        String report = product.output(
                "bench", "routes", "--files=10k", "--skip=ledgerline (?!describe)", "--scratch=" + folder);

        assertThat(report).contains("POST T/verify", "ledgerline describe", "peak RSS");
    }

    @Test
    void everyVersionHasTheModelsRowsUnderUpkeepAndKills() throws IOException {
        String report = product.output(
                "bench",
                "upkeep",
                "--seconds=14",
                "--files-per-second=50",
                "--target-size=128KiB",
                "--kill-every=5",
                "--coordinators=2",
                "--scratch=" + folder);

        assertThat(report)
                .contains("Killed: 1 workers, 1 sequencers", "versions were right")
                .containsPattern("commit p50 ms p99 ms\\R(.*\\R)+( +\\d+){11}\\R")
                .doesNotContain("packing wrote 0.00");
    }

    @Test
    void aCompanysTablesAreRightAfterAFailoverAndGetTheirUpkeep() throws IOException {
        String report = product.output(
                "bench",
                "company",
                "--files=10k",
                "--columns=12",
                "--tables=130",
                "--busy=20",
                "--busy-rate=20",
                "--idle=10",
                "--overdue=3",
                "--idle-for=1s",
                "--upkeep-within=150s",
                "--warm-up=1s",
                "--duration=2s",
                "--writers=5",
                "--merges=0",
                "--coordinators=2",
                "--scratch=" + folder);

        assertThat(report).contains("Failover of", "3 of 3 overdue tables were cleaned", "0 problems");
    }

    @Test
    void theJobReportsOnACopyAndLeavesTheTableAndTheScratchDirectoryAsTheyWere() throws IOException {
        product.output("synth", "shipments", "--store", product.store(), "--files", "20k");
        List<Path> before = files(Path.of(product.store()));

        String report = job("--store=" + product.store(), "--output=" + folder.resolve("run"));

        assertThat(report)
                .contains("Small plans, worst class", "Merge of", "Peak RSS", "Terms begun: 1", "answers are right");
        assertThat(report).contains("Tasks of merge 0 (half, 90%, all): read after", "During the merges");
        assertThat(report).containsPattern("slowest 1% went.*\\R.* proof .* write +processor +send +rest");
        assertThat(Files.readString(folder.resolve("run/latency.csv"))).contains(",commit,");
        Path history = folder.resolve("run/history.jsonl");
        Path killed = Files.write(
                folder.resolve("killed.jsonl"), Files.readAllLines(history).subList(0, 1));
        assertThat(product.output("bench", "report", history.toString(), killed.toString(), "--fault-at=1"))
                .contains(
                        "1 of 2 histories are empty", "During the merges", "Fault at second 1.0", "answers are right");
        assertThat(files(Path.of(product.store()))).isEqualTo(before);
        assertThat(folder.resolve("scratch")).isEmptyDirectory();
    }

    @Test
    void theReportFailsOnAWrongAnswerInARunThatWasContinued() throws IOException {
        TableSpec table = new TableSpec(3_000, 0, 0, Layout.DATED, 3, 5, 16_000);
        LoadSettings load = LoadSettings.mainJob(Duration.ZERO, Duration.ZERO);
        long base = new Windows(table).lastVersion();
        History.Header first = new History.Header(table, load, base);
        History.Header second = new History.Header(table, load, base, first);
        Fingerprint right = new Oracle(new History(first, List.of())).answer(Query.ALL, base);
        String wrong = historyOfOnePlan("wrong", first, Fingerprint.EMPTY);
        String last = historyOfOnePlan("last", second, right);

        assertThat(product.run("bench", "report", wrong, last).status()).isEqualTo(1);
        assertThat(product.run("bench", "report", wrong, last, "--last-only").status())
                .isZero();
        assertThat(product.run("bench", "report", historyOfOnePlan("right", first, right), last)
                        .status())
                .isZero();
    }

    @Test
    void theJobRunsOnS3() throws IOException {
        String store = S3Server.shared().newLocation();
        product.environment().putAll(S3Server.shared().environment());
        Threads.forEach("synth", 2, 2, shard -> synthesize(store, "--shards=2", "--shard=" + shard));

        assertThat(job("--store=" + store, "--in-place")).contains("Merge of", "store put", "answers are right");
        assertThat(product.output("bench", "rewind", "--store=" + store)).contains("Deleted");
        assertThat(job("--store=" + store, "--in-place", "--burst")).contains("Merge of", "answers are right");
    }

    @Test
    void aKeptTableIsRunBehindARelayAndOutlivesEachFault() throws IOException {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                        .anyMatch(programs -> Files.isExecutable(Path.of(programs, "minio"))),
                "minio is not on the PATH");
        Path kept = folder.resolve("kept");

        assertThat(job(
                        "--profile=distant",
                        "--files=20k",
                        "--keep=" + kept,
                        "--fault=mute:sequencer@1",
                        "--fault=join:follower@1",
                        "--fault=slow:follower@1-2",
                        "--fault=restart:follower@2"))
                .contains(
                        "on the distant store",
                        "Fault mute:sequencer",
                        "Fault join:follower (coordinator 3)",
                        "Fault restart:follower",
                        "added p50",
                        "answers are right");
        List<Path> before = files(kept);
        assertThat(job("--profile=narrow", "--keep=" + kept, "--fault=freeze:follower@1-2", "--fault=kill:sequencer@1"))
                .contains("20,000 live files", "Fault freeze:follower", "Fault kill:sequencer", "answers are right");
        assertThat(job("--profile=amazon", "--keep=" + kept, "--fault=silence:store@1-2", "--fault=mute:follower@2"))
                .contains("on the amazon store", "Fault silence:store", "at Amazon's prices", "answers are right");

        assertThat(files(kept)).isEqualTo(before);
        assertThat(folder.resolve("scratch")).isEmptyDirectory();
        assertThat(product.run(
                                "bench",
                                "job",
                                "--profile=narrow",
                                "--files=30k",
                                "--keep=" + kept,
                                "--scratch=" + folder)
                        .err())
                .contains("holds something other than this table");
    }

    @Test
    void clientsThatGiveUpInAnOverloadAreCountedAndTheirCommitsAreSettled() throws IOException {
        String report = job(
                "--files=20k",
                "--overload=3",
                "--merges=0",
                "--fault=freeze:sequencer@0-3",
                "--output=" + folder.resolve("run"));

        assertThat(report).contains("3.0 times the load from second 1.0 to 2.0", "answers are right");
        assertThat(History.read(folder.resolve("run/history.jsonl")).observations())
                .anyMatch(seen -> Observation.ABANDONED.equals(seen.failure()) && seen.landed());
    }

    @Test
    void aTableThatCannotBeMadeIsRefusedByItsOption() throws IOException {
        Product.Result refusal =
                product.run("synth", "t", "--store", product.store(), "--files", "10", "--columns", "2");

        assertThat(refusal.status()).isEqualTo(2);
        assertThat(refusal.err()).contains("--columns must be from 3");
    }

    private void synthesize(String store, String shards, String shard) {
        try {
            product.output("synth", "shipments", "--store", store, "--files=20k", "--layout=hashed", shards, shard);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String historyOfOnePlan(String name, History.Header run, Fingerprint answer) {
        long version = run.baseVersion();
        Observation plan =
                new Observation(RequestClass.NEEDLE, 0, Query.ALL, 0, 0, 0, version, version, answer, 0, null);
        new History(run, List.of(plan)).writeTo(folder.resolve(name));
        return folder.resolve(name).toString();
    }

    private String job(String... options) throws IOException {
        Stream<String> small = Stream.of(
                "bench",
                "job",
                "--warm-up=0s",
                "--duration=3s",
                "--writers=10",
                "--commit-rate=10",
                "--plan-rate=10",
                "--merge-tasks=5",
                "--scratch=" + folder.resolve("scratch"));
        return product.output(Stream.concat(small, Stream.of(options)).toArray(String[]::new));
    }

    private static List<Path> files(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.sorted().toList();
        }
    }
}
