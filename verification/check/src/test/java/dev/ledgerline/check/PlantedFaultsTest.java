package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.LyingProxy.Lie;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import dev.ledgerline.check.judge.Verdict;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.load.LoadOptions;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.ClusterOptions;
import dev.ledgerline.check.process.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The check would be worthless if it passed everything. Here one reply in hundreds is wrong. */
class PlantedFaultsTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCoordinator() throws Exception {
        cluster = new LocalCluster(
                directory, CommandLine.populateCommand(new ClusterOptions(), "--launcher=../../ledgerline"));
        cluster.start(1, 0);
    }

    @AfterAll
    static void stopCoordinator() {
        cluster.close();
    }

    @Test
    void anHonestProxyPasses() throws Exception {
        Verdict verdict = checkThroughProxy(Lie.NONE);
        assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.OUTAGE);
    }

    @Test
    void aLostCommitIsCaught() throws Exception {
        assertThat(checkThroughProxy(Lie.LOST_COMMIT).broken()).contains(Promise.DURABLE);
    }

    @Test
    void aDuplicateIsCaught() throws Exception {
        assertThat(checkThroughProxy(Lie.DUPLICATE).broken()).contains(Promise.EXACTLY_ONCE);
    }

    @Test
    void aStaleReadIsCaught() throws Exception {
        assertThat(checkThroughProxy(Lie.STALE_READ).broken()).contains(Promise.NEVER_BACKWARDS);
    }

    @Test
    void aWrongFileInAPlanIsCaught() throws Exception {
        assertThat(checkThroughProxy(Lie.WRONG_FILE).broken()).contains(Promise.EXACT_READS);
    }

    @Test
    void aLateCommitToTheNextTableIsCaught() throws Exception {
        assertThat(checkThroughProxy(Lie.IGNORED_TABLE_ID).broken()).contains(Promise.ONE_TABLE);
    }

    private static Verdict checkThroughProxy(Lie lie) throws Exception {
        Target direct = cluster.target(lie.name());
        Path history = directory.resolve(lie + ".jsonl");
        LoadOptions options = CommandLine.populateCommand(
                new LoadOptions(), "--writers=20", "--rate=40", "--files=2000", "--seconds=3", "--retention=600");
        try (LyingProxy proxy = new LyingProxy(direct.coordinators().get(0), lie);
                Recorder recorder = new Recorder(history)) {
            Target proxied = new Target(List.of(proxy.url()), direct.tokens(), direct.table(), direct.store());
            new Load(options, proxied, recorder).run(duration -> {
                do {
                    Thread.sleep(duration.toMillis());
                } while (lie != Lie.NONE && !proxy.hasLied());
            });
        }
        return Judge.judge(History.read(List.of(history)));
    }
}
