package dev.ledgerline.core.plan;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import org.jspecify.annotations.Nullable;

/** The columns of JSON text: statistics, as in Delta Lake's checkpoints, and deletion vectors. For one thread. */
final class ArrowStats {
    private final ArrowText texts = new ArrowText();
    private final ArrowText vectors = new ArrowText();
    private final ActionWriter writer;
    private final boolean hasStats;
    private final boolean hasVectors;

    ArrowStats(TableDefinition table, StatsColumns chosen) {
        this.writer = new ActionWriter(table, chosen);
        this.hasStats = !chosen.isNone();
        this.hasVectors = table.mayHaveDeletionVectors();
    }

    /** Null if a plan has neither column. */
    static @Nullable ArrowStats ifNeeded(TableDefinition table, StatsColumns chosen) {
        return chosen.isNone() && !table.mayHaveDeletionVectors() ? null : new ArrowStats(table, chosen);
    }

    void addTo(ArrowFrames frames, EntryBatch files) {
        if (hasStats) {
            of(files).addTo(frames);
        }
        if (hasVectors) {
            vectors.start(files.count());
            for (int i = 0; i < files.count(); i++) {
                vectors.add(writer.vector(files, i));
            }
            vectors.addTo(frames);
        }
    }

    private ArrowText of(EntryBatch files) {
        RowBatch stats = writer.readStats(files);
        texts.start(files.count());
        for (int i = 0; i < files.count(); i++) {
            texts.endValue(writer.stats(stats, i, texts.bytes()));
        }
        return texts;
    }
}
