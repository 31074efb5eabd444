package dev.ledgerline.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.action.ByteSearch;
import dev.ledgerline.parquet.Pages.Page;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.parquet.format.Type;

/** Searches the pages of one append's files for text that is not UTF-8. No footer tells. Thread-safe. */
final class StoredText {
    /** The writer waits meanwhile, and would give up on a bulk load whose text all passed through one coordinator. */
    private static final long MOST_BYTES = 256 << 20;

    /** Each chunk costs a request, however small it is. */
    private static final long LEAST_CHUNK_BYTES = 64 << 10;

    private final AtomicLong bytesLeft = new AtomicLong(MOST_BYTES);

    /** False also for pages that cannot be read here, which may well be sound. */
    boolean isMalformedIn(Pages file, StoredChunk chunk) {
        if (chunk.leaf().type() != Primitive.STRING || chunk.metadata().getType() != Type.BYTE_ARRAY) {
            return false;
        }
        if (bytesLeft.addAndGet(-Math.max(LEAST_CHUNK_BYTES, chunk.metadata().getTotal_compressed_size())) < 0) {
            return false;
        }
        try {
            return !file.allMatch(chunk, Pages.OF_DICTIONARY, page -> isUtf8(page, chunk));
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.TOO_LARGE) {
                return false;
            }
            throw e;
        } catch (IOException | RuntimeException unreadable) {
            return false;
        }
    }

    private static boolean isUtf8(Page page, StoredChunk chunk) {
        int count = page.isDictionary() ? page.count() : PageValues.presentIn(page, chunk);
        return count == 0
                || Stream.generate(PageValues.byteArrays(page.encoding(), page.values(), count))
                        .limit(count)
                        .allMatch(text -> ByteSearch.isUtf8(text, 0, text.length));
    }
}
