package dev.ledgerline.check;

import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Verdict;
import dev.ledgerline.check.keyed.KeyedLoad;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.load.LoadOptions;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.ClusterOptions;
import dev.ledgerline.check.process.LocalCluster;
import dev.ledgerline.check.process.ReportedUsage;
import dev.ledgerline.check.process.RollingUpgrade;
import dev.ledgerline.check.process.Saboteur;
import dev.ledgerline.check.process.SavedBitmaps;
import dev.ledgerline.check.recovery.RecoveryLoad;
import dev.ledgerline.check.rows.RowLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "local", description = "Start a cluster, record the load while harming it, and judge it.")
final class LocalCommand implements Callable<Integer> {
    private static final String TABLE = "checked";

    @Mixin
    LoadOptions load = new LoadOptions();

    @Mixin
    ClusterOptions options = new ClusterOptions();

    @Option(
            names = "--directory",
            description = "Each run keeps its store, logs and history in a new folder here (${DEFAULT-VALUE}).")
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keys", description = "Also work key columns, renames, crowds of merges and automatic packing.")
    boolean keys;

    @Option(names = "--vectors", description = "Have the commands change rows by deletion vectors.")
    boolean vectors;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return JudgeCommand.report(check());
    }

    Verdict check() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(parent), "ledgerline-check-");
        Path history = directory.resolve("history.jsonl");
        System.err.println("Recording in " + history);
        try (LocalCluster cluster = new LocalCluster(directory, options);
                Recorder recorder = new Recorder(history)) {
            cluster.start(3, 2);
            Target target = cluster.target(TABLE);
            Crowd sampling = new Crowd();
            sampling.add(50, cluster::sample);
            sampling.add(1_000, new SavedBitmaps(cluster.folderOf(TABLE), recorder)::sample);
            for (String url : target.coordinators()) {
                sampling.add(250, new ReportedUsage(url, target.tokens().read(), recorder)::sample);
            }
            Load.Trouble trouble = options.upgrades()
                    ? new RollingUpgrade(cluster, TABLE, recorder, load.seed() % 2 == 0)
                    : new Saboteur(cluster, TABLE, load.timeToCompact(), recorder, new Random(load.seed()));
            if (keys) {
                trouble = new KeyedLoad(cluster.target("keyed"), recorder, new Random(load.seed())).during(trouble);
            }
            RowLoad rows = new RowLoad(cluster, recorder, new Random(load.seed()), keys);
            try (RecoveryLoad recoveries = new RecoveryLoad(cluster, recorder, new Random(load.seed()))) {
                // An older release may lack the commands.
                if (!options.upgrades()) {
                    recoveries.start();
                }
                rows.fill(load.retention(), vectors);
                new Load(load, target, recorder).run(rows.during(recoveries.until(trouble)));
                recoveries.finish();
            } finally {
                sampling.stop();
            }
            cluster.usage().forEach(recorder::add);
        }
        return Judge.judge(History.read(List.of(history)));
    }
}
