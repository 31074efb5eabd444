package dev.ledgerline.core.plan;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;

/** A column of statistics as JSON text, as in Delta Lake's checkpoints. For one thread. */
final class ArrowStats {
    private final ArrowText texts = new ArrowText();
    private final ActionWriter writer;

    ArrowStats(TableDefinition table, StatsColumns chosen) {
        this.writer = new ActionWriter(table, chosen);
    }

    ArrowText of(EntryBatch files) {
        RowBatch stats = writer.readStats(files);
        texts.start(files.count());
        for (int i = 0; i < files.count(); i++) {
            texts.endValue(writer.stats(stats, i, texts.bytes()));
        }
        return texts;
    }
}
