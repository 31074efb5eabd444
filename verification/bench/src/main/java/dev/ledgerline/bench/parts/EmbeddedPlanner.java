package dev.ledgerline.bench.parts;

import dev.ledgerline.api.At;
import dev.ledgerline.bench.load.ArrowPlanReader;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.View;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Ledgerline as a library, with the heap of a 1 GiB coordinator and no HTTP. */
public final class EmbeddedPlanner implements AutoCloseable {
    private static final long HEAP_BYTES = 512L << 20;

    private final Resources resources;
    private final Ledger ledger;
    private final Planner planner;
    private final String table;

    public EmbeddedPlanner(String store, String table, Path localDir, long spillCapBytes) {
        this.resources = Resources.open(HEAP_BYTES, localDir, spillCapBytes);
        this.ledger = Ledger.embedded(Stores.open(store, resources), resources);
        this.planner = new Planner(resources);
        this.table = table;
    }

    public TableSpec spec() {
        return TableSpec.of(ledger.table(table).describe(At.newest()).definition());
    }

    public Fingerprint plan(Query query, At at) {
        View view = ledger.table(table).read(at);
        AtomicReference<Fingerprint> sum = new AtomicReference<>(Fingerprint.EMPTY);
        planner.forEach(view.files(), condition(query, view), KeyRange.ALL, selection -> {
            Fingerprint.Builder files = new Fingerprint.Builder();
            EntryCursor entry = selection.run().entries(selection.rows());
            while (entry.advance()) {
                files.add(entry.pathBytes(), 0, entry.pathLength(), entry.size());
            }
            sum.accumulateAndGet(files.build(), Fingerprint::plus);
        });
        return Objects.requireNonNull(sum.get());
    }

    /** Plans as Arrow, which also has each file's time and partition values. */
    public PlanTimings.Batches batches(At at) {
        return new PlanTimings.Batches() {
            @Override
            public long count(Query query) {
                try (Scan scan = scan(query, at)) {
                    Stream.generate(scan::next).takeWhile(Objects::nonNull).forEach(unread -> {});
                    return scan.files();
                }
            }

            @Override
            public Fingerprint read(Query query) {
                try (Scan scan = scan(query, at)) {
                    return ArrowPlanReader.files(scan::next);
                }
            }
        };
    }

    private Scan scan(Query query, At at) {
        View view = ledger.table(table).read(at);
        PlanFormat format = PlanFormat.arrow(view.definition(), view.version(), false);
        return planner.scan(view.files(), condition(query, view), KeyRange.ALL, format);
    }

    private static Condition condition(Query query, View view) {
        return Condition.parse(query.sql(TableSpec.of(view.definition()).schema()), view.definition());
    }

    @Override
    public void close() {
        planner.close();
        ledger.close();
        resources.close();
    }
}
