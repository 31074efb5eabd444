package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.write.merge.MergeRehearsal;
import java.time.Duration;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a process {@linkplain MergeRehearsal rehearses a merge}: once, when it has fetched a large table. For one thread. */
final class Rehearsals {
    /** A smaller table's merges are over before their code is compiled. */
    static final long FEWEST_FILES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);
    private static final int STEPS = 120;

    /** Leaves the compiler and the cores to clients for most of the time. */
    private static final Duration PAUSE = Duration.ofMillis(120);

    private final OpenTables tables;
    private final Planner planner;
    private final long fewestFiles;
    private boolean hasBegun;

    Rehearsals(OpenTables tables, Planner planner, long fewestFiles) {
        this.tables = tables;
        this.planner = planner;
        this.fewestFiles = fewestFiles;
    }

    /** Without the optimizing compiler, as in a small process, there is little to compile. */
    static boolean areWorthwhile() {
        return !System.getProperty("java.vm.info", "").contains("emulated-client");
    }

    /** @param pause waits, and returns false if the process is stopping */
    void runIfDue(Predicate<Duration> pause) {
        if (hasBegun) {
            return;
        }
        for (OpenTable table : tables.all()) {
            TableState state = table.log().head().peek();
            if (!hasBegun
                    && state.files().liveFiles() >= fewestFiles
                    && table.maintenance().isFilled()) {
                MergeRehearsal.sourceIn(state).ifPresent(source -> rehearse(table.log(), state, source, pause));
            }
        }
    }

    private void rehearse(TableLog table, TableState state, RunRef source, Predicate<Duration> pause) {
        hasBegun = true;
        try (MergeRehearsal rehearsal = new MergeRehearsal(table.storage(), planner, state, source)) {
            for (int step = 0; step < STEPS && pause.test(PAUSE); step++) {
                // A real merge warms the same code, and needs the cores.
                if (table.head().peek().merges().isEmpty()) {
                    rehearsal.step();
                }
            }
            LOG.info("Rehearsed a merge");
        } catch (LedgerlineException e) {
            LOG.info("The rehearsal of a merge has ended early: {}", e.detail());
        }
    }
}
