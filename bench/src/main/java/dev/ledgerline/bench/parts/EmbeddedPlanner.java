package dev.ledgerline.bench.parts;

import dev.ledgerline.api.At;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.scan.KeyRange;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Stores;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.View;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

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
        planner.forEach(
                view.files(),
                Condition.parse(query.sql(TableSpec.of(view.definition()).schema()), view.definition()),
                KeyRange.ALL,
                selection -> {
                    Fingerprint.Builder files = new Fingerprint.Builder();
                    EntryCursor entry = selection.run().entries(selection.rows());
                    while (entry.advance()) {
                        files.add(entry.pathBytes(), 0, entry.pathLength(), entry.size());
                    }
                    sum.accumulateAndGet(files.build(), Fingerprint::plus);
                });
        return Objects.requireNonNull(sum.get());
    }

    @Override
    public void close() {
        planner.close();
        ledger.close();
        resources.close();
    }
}
