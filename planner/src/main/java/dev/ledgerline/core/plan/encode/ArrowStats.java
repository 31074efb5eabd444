package dev.ledgerline.core.plan.encode;

import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.LongVector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The optional columns: statistics, as in Delta Lake's checkpoints, deletion vectors and checksums. For one thread. */
final class ArrowStats {
    private final ArrowText texts = new ArrowText();
    private final ArrowText vectors = new ArrowText();
    private final ActionWriter writer;
    private final boolean hasStats;
    private final boolean hasVectors;
    private final boolean hasChecksums;
    private ByteBuffer checksums = ArrowFrames.allocate(0);

    ArrowStats(TableDefinition table, StatsColumns chosen) {
        this.writer = new ActionWriter(table, chosen);
        this.hasStats = !chosen.isNone();
        this.hasVectors = table.mayHaveDeletionVectors();
        this.hasChecksums = chosen.hasChecksums();
    }

    /** Null if a plan has none of them. */
    static @Nullable ArrowStats ifNeeded(TableDefinition table, StatsColumns chosen) {
        return chosen.isNone() && !chosen.hasChecksums() && !table.mayHaveDeletionVectors()
                ? null
                : new ArrowStats(table, chosen);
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
        if (hasChecksums) {
            addChecksums(frames, files);
        }
    }

    private void addChecksums(ArrowFrames frames, EntryBatch files) {
        LongVector stated = writer.readChecksums(files);
        checksums = ArrowFrames.reuse(checksums, files.count() * Long.BYTES);
        for (int i = 0; i < files.count(); i++) {
            checksums.putLong(stated.isPresent(i) ? stated.get(i) : EntryChecksum.NONE);
        }
        frames.addArray(files.count(), 0, ArrowText.NO_NULLS, checksums.flip());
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
