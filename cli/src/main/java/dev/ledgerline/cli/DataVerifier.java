package dev.ledgerline.cli;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Counts;
import dev.ledgerline.command.DataFileCheck;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.core.upkeep.fill.KeyCheck;
import dev.ledgerline.parquet.StoredKeys;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Passes one version's files to a {@link DataFileCheck}, a few at a time, and keeps the first of its problems. */
final class DataVerifier {
    private static final int BATCH_FILES = 1_000;
    private static final int LISTED_PROBLEMS = 100;
    private static final long KEYS_HEAP_BYTES = 256 << 20;
    private static final long KEYS_DISK_BYTES = 4L << 30;

    private final DataFileCheck check =
            ServiceLoader.load(DataFileCheck.class).findFirst().orElseThrow();
    private final TableInfo info;
    private final Listed problems = new Listed("problem");
    private final Listed notices = new Listed("notice");

    /** @param notices about sound files that some other engine would misread */
    record Findings(List<String> problems, List<String> notices) {}

    private DataVerifier(TableInfo info) {
        this.info = info;
    }

    /** Each split is fetched whole, so that the coordinator never waits while files are read. */
    static Findings findingsOf(TableClient table, long version) {
        DataVerifier verifier = new DataVerifier(table.describe(At.version(version)));
        PlanRequest all = PlanRequest.ALL.at(At.version(version));
        TableClient reader = table.withDeletionVectors().withCharPadding();
        for (Split split : reader.splits(all, BATCH_FILES).splits()) {
            try (Plan plan = reader.plan(all.withStats(true), version, split)) {
                verifier.check(plan.toList());
            }
        }
        // Plans do not list keys, so they are read from the store.
        verifier.checkKeys((check, resources) -> {
            String location = verifier.info.location();
            try (Ledger ledger = Ledger.embedded(
                    Stores.open(location.substring(0, location.lastIndexOf('/')), resources), resources)) {
                ledger.table(table.name(), verifier.info.id())
                        .read(At.version(version))
                        .files()
                        .forEach(check::check);
            }
        });
        return verifier.findings(() -> table.describe(At.version(version)));
    }

    static Findings findingsOf(Table table, long version) {
        DataVerifier verifier = new DataVerifier(table.describe(At.version(version)));
        View view = table.read(At.version(version));
        ActionWriter writer = new ActionWriter(view.definition(), StatsColumns.ALL, view.imported());
        for (MaskedRun run : view.files()) {
            for (long from = 0; from < run.run().rows(); from += BATCH_FILES) {
                RoaringBitmap rows =
                        RoaringBitmap.bitmapOfRange(from, Math.min(run.run().rows(), from + BATCH_FILES));
                run.dead().removeFrom(rows);
                JsonBuffer lines = new JsonBuffer(1 << 16);
                writer.planAdds(run.run(), rows, true, lines);
                verifier.check(DataFile.parse(new ByteArrayInputStream(lines.array(), 0, lines.size())));
            }
        }
        verifier.checkKeys((check, resources) -> view.files().forEach(check::check));
        return verifier.findings(() -> table.describe(At.version(version)));
    }

    private void checkKeys(BiConsumer<KeyCheck, Resources> onEachRun) {
        if (info.keyColumns().isEmpty()) {
            return;
        }
        try (Resources resources = Resources.temporary(
                Math.min(KEYS_HEAP_BYTES, Runtime.getRuntime().maxMemory()), KEYS_DISK_BYTES)) {
            StoredKeys files = new StoredKeys(info.definition(), info.location(), resources);
            onEachRun.accept(new KeyCheck(info.definition(), files, resources.memory(), problems::add), resources);
        }
    }

    private void check(List<DataFile> files) {
        // Statistics cover deleted rows too.
        List<DataFile> whole =
                files.stream().map(file -> file.withDeletionVector(null)).toList();
        check.problemsOf(info, whole, notices::add).forEach(problems::add);
    }

    /** @param requireRetained throws if the version has expired meanwhile, so that vacuum may have taken its files */
    private Findings findings(Runnable requireRetained) {
        if (!problems.lines().isEmpty()) {
            requireRetained.run();
        }
        return new Findings(problems.lines(), notices.lines());
    }

    /** The first lines of one kind, and a count of the others. */
    private static final class Listed {
        private final String kind;
        private final List<String> first = new ArrayList<>();
        private long unlisted;

        Listed(String kind) {
            this.kind = kind;
        }

        void add(String line) {
            if (first.size() < LISTED_PROBLEMS) {
                first.add(line);
            } else {
                unlisted++;
            }
        }

        List<String> lines() {
            String rest = "The data files have " + Counts.count(unlisted, "more " + kind) + ".";
            return unlisted == 0
                    ? first
                    : Stream.concat(first.stream(), Stream.of(rest)).toList();
        }
    }
}
