package dev.ledgerline.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.store.CorruptException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Receipts as the rows of a run. The path is the key, the size the version, and the modification time the outcome's
 * number. One stream says which outcome that is, and others hold a refusal's reason and how the write was {@link Sent}.
 */
public final class KeyRows {
    // Stored.
    private static final int COMMITTED = 0;
    private static final int SKIPPED = 1;
    private static final int OPENED = 2;
    private static final int REFUSED = 3;

    /** An opening has no paths, so its lag takes their place. */
    private static final StreamId LAGS = StreamId.SENT_PATHS;

    private KeyRows() {}

    public static void add(Receipt receipt, RowBatch rows) {
        Outcome outcome = receipt.outcome();
        if (outcome instanceof Outcome.Committed committed) {
            add(receipt, COMMITTED, committed.digest(), rows);
        } else if (outcome instanceof Outcome.Skipped skipped) {
            add(receipt, SKIPPED, skipped.digest(), rows);
        } else if (outcome instanceof Outcome.Opened opened) {
            int row = add(receipt, OPENED, opened.bornSlot(), rows);
            set(rows, LAGS, row, opened.lag() == 0 ? null : opened.lag());
        } else if (outcome instanceof Outcome.Refused refused) {
            int row = add(receipt, REFUSED, refused.cause().code().status(), rows);
            set(rows, StreamId.UNDATED, row, refused.isUndated() ? 1L : null);
            if (refused.reason() != null) {
                rows.bytes(StreamId.REASONS).set(row, refused.reason().getBytes(UTF_8));
            }
        } else {
            rows.addEntry(receipt.key(), receipt.version(), ((Outcome.Unstated) outcome).number());
        }
    }

    private static int add(Receipt receipt, int kind, long number, RowBatch rows) {
        int row = rows.addEntry(receipt.key(), receipt.version(), number);
        rows.longs(StreamId.OUTCOMES).set(row, kind);
        Sent sent = receipt.outcome().sent();
        if (sent != null) {
            set(rows, StreamId.SENT_TEXTS, row, sent.text());
            set(rows, StreamId.SENT_PATHS, row, sent.paths());
            set(rows, StreamId.SENT_SCHEMAS, row, (long) sent.schemaId());
            set(rows, StreamId.UNDATED, row, sent.isUndated() ? 1L : null);
        }
        return row;
    }

    private static void set(RowBatch rows, StreamId stream, int row, @Nullable Long value) {
        if (value != null) {
            rows.longs(stream).set(row, value);
        }
    }

    /** A row of {@code run}, which is {@code keys} opened. */
    public static Receipt read(DatedRun keys, Run run, int row) {
        EntryCursor entry = run.entries();
        entry.seek(row);
        return new Receipt(
                entry.path(),
                outcome(run, row, entry.modificationTime()),
                entry.size(),
                keys.newestMillis(),
                keys.newestSlot());
    }

    private static Outcome outcome(Run run, int row, long number) {
        LongVector kind = value(run, row, StreamId.OUTCOMES, new LongVector());
        if (!kind.isPresent(0)) {
            return new Outcome.Unstated(number);
        }
        return switch ((int) kind.get(0)) {
            case COMMITTED -> new Outcome.Committed(number, sent(run, row));
            case SKIPPED -> new Outcome.Skipped(number, sent(run, row));
            case OPENED -> new Outcome.Opened(number, Objects.requireNonNullElse(number(run, row, LAGS), 0L));
            case REFUSED -> {
                BytesVector reason = value(run, row, StreamId.REASONS, new BytesVector());
                yield new Outcome.Refused(
                        Objects.requireNonNull(Outcome.Cause.withStatus(number)),
                        reason.isPresent(0) ? new String(reason.get(0), UTF_8) : null,
                        isUndated(run, row));
            }
            default -> throw new CorruptException(run.ref().id().objectName("*"), "a key has an unknown outcome");
        };
    }

    private static @Nullable Sent sent(Run run, int row) {
        Long schemaId = number(run, row, StreamId.SENT_SCHEMAS);
        return schemaId == null
                ? null
                : new Sent(
                        number(run, row, StreamId.SENT_TEXTS),
                        number(run, row, StreamId.SENT_PATHS),
                        schemaId.intValue(),
                        isUndated(run, row));
    }

    private static boolean isUndated(Run run, int row) {
        return number(run, row, StreamId.UNDATED) != null;
    }

    private static @Nullable Long number(Run run, int row, StreamId stream) {
        LongVector value = value(run, row, stream, new LongVector());
        return value.isPresent(0) ? value.get(0) : null;
    }

    private static <V extends Vector> V value(Run run, int row, StreamId stream, V into) {
        Part part = run.part(run.partOf(row));
        int block = part.blockOf(row);
        int inBlock = row - part.blockFirstRow(block);
        new BlockReader().read(part, stream, block, inBlock, inBlock + 1, into);
        return into;
    }
}
