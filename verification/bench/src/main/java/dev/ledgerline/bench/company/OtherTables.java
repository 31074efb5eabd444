package dev.ledgerline.bench.company;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.command.Progress;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The small tables of a company. The first are busy, the next are opened and left idle, and some of the rest are overdue
 * for cleanup. Their names mix these roles.
 */
public record OtherTables(int count, int busy, int idle, int overdue) {
    static final String FIRST_FILE = "first-0";

    private static final TableDefinition DEFINITION = TableDefinition.of(
            IntStream.range(0, 10)
                    .mapToObj(i -> Field.of("c" + i, DataType.Primitive.LONG))
                    .toList(),
            List.of());
    private static final int OVERDUE_COMMITS = 8;
    private static final int WRITERS = 16;

    public OtherTables {
        if (busy < 1 || idle < 0 || overdue < 0 || (long) busy + idle + overdue > count) {
            throw LedgerlineException.badRequest(
                    "--tables must be at least --busy, --idle and --overdue together, and one must be busy.");
        }
    }

    static String name(int table) {
        return String.format(Locale.ROOT, "t%04x-%d", Hashes.of(1, table) & 0xffff, table);
    }

    List<String> overdueNames() {
        return IntStream.range(count - overdue, count)
                .mapToObj(OtherTables::name)
                .toList();
    }

    /** Straight into the store, as coordinators that have since been stopped would have left them. */
    void write(Workspace workspace) {
        try (Resources resources =
                        Resources.open(Runtime.getRuntime().maxMemory() / 2, workspace.newFolder("tables"), 1L << 30);
                Progress progress = Progress.start("Writing the other tables", count, "tables")) {
            Store root = Stores.open(workspace.store());
            try (Ledger first = Ledger.embedded(root, resources)) {
                first.migrate();
            }
            Threads.forEach("tables", WRITERS, count, table -> {
                write(table, root, resources);
                progress.add(1);
            });
        }
    }

    private void write(int number, Store root, Resources resources) {
        boolean isOverdue = number >= count - overdue;
        try (Ledger ledger = Ledger.embedded(root, resources)) {
            Table table = ledger.create(
                    name(number),
                    isOverdue ? DEFINITION.withCheckpointInterval(1).withRetention(Duration.ofSeconds(1)) : DEFINITION);
            for (int commit = 0; commit < (isOverdue ? OVERDUE_COMMITS : 1); commit++) {
                byte[] line = addOf("first-" + commit);
                table.commitLines(line, line.length, CommitOptions.NONE);
                if (isOverdue) {
                    table.checkpoint(false);
                }
            }
        }
    }

    static byte[] addOf(String path) {
        return ("{\"add\":{\"path\":\"" + path + "\",\"size\":1}}\n").getBytes(StandardCharsets.UTF_8);
    }
}
