package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/**
 * Reads the timestamps that a file stores as INT96, of which a footer has no bounds. They lie one after another, in a
 * dictionary or at the end of a page, so no row is put together. It holds one page at a time. Thread-safe.
 */
public record Int96Pages(MemoryBudget memory, Use use) {
    static final int VALUE_BYTES = 12;

    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    /** Whether each one in the column, at any depth, was read and {@link Hazards#fitsNanoseconds}. */
    public boolean fitNanoseconds(Store store, String name, long size, String column) {
        boolean[] fit = {true};
        StoredFooter footer = StoredFooter.of(store, name, size, Integer.MAX_VALUE, Set.of(column), chunk -> {
            fit[0] = fit[0] && (chunk.metadata().getType() != Type.INT96 || chunkFits(store, name, chunk));
        });
        return footer != null && fit[0];
    }

    static long nextMicros(ByteBuffer values) {
        long timeOfDay = TimeUnit.NANOSECONDS.toMicros(values.getLong());
        return timeOfDay + TimeUnit.DAYS.toMicros(values.getInt() - JULIAN_DAY_OF_EPOCH);
    }

    private boolean chunkFits(Store store, String name, StoredChunk chunk) {
        try {
            return new Pages(memory, use, store, name)
                    .allMatch(
                            chunk,
                            Pages.OF_DICTIONARY,
                            page -> page.encoding() == Encoding.PLAIN && allFit(page.values()));
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException damaged) {
            return false;
        }
    }

    private static boolean allFit(ByteBuffer values) {
        while (values.remaining() >= VALUE_BYTES) {
            if (!Hazards.fitsNanoseconds(nextMicros(values))) {
                return false;
            }
        }
        return true;
    }
}
