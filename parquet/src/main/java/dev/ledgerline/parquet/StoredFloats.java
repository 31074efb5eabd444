package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.parquet.Pages.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.DoublePredicate;
import java.util.stream.DoubleStream;
import org.apache.parquet.format.Type;

/** Searches the pages of a float or a double for what no footer tells: NaN, and the sign of a zero. */
public final class StoredFloats {
    private StoredFloats() {}

    /** True also for pages that cannot be read. */
    public static boolean mayHold(Pages file, StoredChunk chunk, DoublePredicate sought) {
        try {
            return !file.allMatch(
                    chunk, Pages.OF_DICTIONARY, page -> valuesOf(page, chunk).noneMatch(sought));
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException unreadable) {
            return true;
        }
    }

    private static DoubleStream valuesOf(Page page, StoredChunk chunk) {
        int count = page.isDictionary() ? page.count() : PageValues.presentIn(page, chunk);
        if (count == 0) {
            return DoubleStream.empty();
        }
        ByteBuffer values =
                switch (page.encoding()) {
                    case PLAIN -> page.values();
                    case BYTE_STREAM_SPLIT -> PageValues.joinStreams(page.values(), count);
                    default -> throw PageValues.unsupported(page.encoding());
                };
        return DoubleStream.generate(chunk.metadata().getType() == Type.FLOAT ? values::getFloat : values::getDouble)
                .limit(count);
    }
}
