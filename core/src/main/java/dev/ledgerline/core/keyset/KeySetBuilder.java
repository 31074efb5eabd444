package dev.ledgerline.core.keyset;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KeySetInfo;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.sort.PathOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of values into a stored set, spilling what its memory cannot hold. After a failure, only
 * {@link #close} may be called. For one thread at a time, which may wait for memory.
 */
public final class KeySetBuilder implements AutoCloseable {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int PART_OF_COMMIT_SHARE = 8;
    private static final long FIRST_BYTES = 256 << 10;

    /** A row's vectors and its hash as they grow, and its place in the sort. */
    private static final int ROW_BYTES = 128;

    private final Storage storage;
    private final Resources resources;
    private final SetColumn column;
    private final RunId id;
    private final JsonParser parser;
    private final Reservation memory;
    private final List<MaskedRun> spilled = new ArrayList<>();
    private @Nullable Spill spill;
    private RowBatch rows = new RowBatch();
    private long values;
    private long bytesSinceValue;

    KeySetBuilder(Storage storage, SetColumn column, long bornSlot) {
        this.storage = storage;
        this.resources = storage.resources();
        this.column = column;
        this.id = storage.newId(bornSlot);
        try {
            this.parser = JSON.createNonBlockingByteArrayParser();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.memory = resources.memory().reserve(Use.COMMIT, "sorting a key set", FIRST_BYTES);
    }

    /** Takes the next bytes of JSON Lines with one value each, cut anywhere. */
    public void feed(byte[] text, int offset, int length) {
        try {
            ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(text, offset, offset + length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        bytesSinceValue += length;
        takeValues();
        if (bytesSinceValue > ChangeBuilder.MAX_LINE_BYTES) {
            throw refusal(ErrorCode.TOO_LARGE, "is longer than 2 MiB.");
        }
    }

    /** Makes the set durable. */
    public KeySetInfo finish() {
        parser.getNonBlockingInputFeeder().endOfInput();
        takeValues();
        KeySet set = KeySet.of(
                column,
                spilled.isEmpty() ? write(storage.runs(), ChangeBuilder.INLINE_LIMIT_BYTES) : mergeSpilled(),
                storage.runs());
        Envelope.KEY_SET.create(storage.store(), KeySet.objectName(id), set);
        return new KeySetInfo(id.toString(), set.size(), column.isIn(id.toString()));
    }

    @Override
    public void close() {
        rows = new RowBatch();
        memory.close();
        if (spill != null) {
            spill.close();
        }
    }

    private void takeValues() {
        try {
            for (JsonToken token = parser.nextToken();
                    token != null && token != JsonToken.NOT_AVAILABLE;
                    token = parser.nextToken()) {
                take(token);
                if (parser.getParsingContext().inRoot()) {
                    values++;
                    bytesSinceValue = 0;
                }
            }
        } catch (IOException e) {
            throw refusal(
                    ErrorCode.BAD_REQUEST, "is not JSON. Write one value on each line, and text in double quotes.");
        }
    }

    private void take(JsonToken token) throws IOException {
        boolean isBytes = parser.getParsingContext().inObject();
        if (token == JsonToken.END_OBJECT
                || (token == JsonToken.START_OBJECT
                        && parser.getParsingContext().getParent().inRoot())
                || (token == JsonToken.FIELD_NAME && parser.currentName().equals("base64"))) {
            return;
        } else if (!token.isScalarValue() || (isBytes && token != JsonToken.VALUE_STRING)) {
            throw refusal(ErrorCode.BAD_REQUEST, "is a list or an object. Write one value on each line.");
        } else if (token == JsonToken.VALUE_NULL) {
            return;
        }
        try {
            String text = parser.getText();
            Object literal =
                    isBytes ? Base64.getDecoder().decode(text) : token.isNumeric() ? SetColumn.number(text) : text;
            KeySet.addRows(column, literal, rows);
        } catch (LedgerlineException | IllegalArgumentException e) {
            throw refusal(
                    ErrorCode.BAD_REQUEST,
                    "is no value for '" + column.name() + "', which is of type "
                            + column.leaf().type() + ".");
        }
        makeRoom();
    }

    private void makeRoom() {
        long neededBytes = (long) ROW_BYTES * rows.rows() + 2 * rows.textBytes();
        long mostBytes = resources.memory().shareBytes(Use.COMMIT) / PART_OF_COMMIT_SHARE;
        if (neededBytes > memory.bytes() && (neededBytes > mostBytes || !memory.tryResize(neededBytes + FIRST_BYTES))) {
            spill();
        }
    }

    private LedgerlineException refusal(ErrorCode code, String problem) {
        return new LedgerlineException(code, "Key " + (values + 1) + " " + problem + " Nothing was written.");
    }

    private void spill() {
        spill = spill == null ? resources.disk().newSortSpill() : spill;
        Runs runs = new Runs(spill, resources);
        RunRef run = write(runs, 0);
        if (run != null) {
            spilled.add(MaskedRun.whole(runs.open(run)));
        }
        rows.clear();
    }

    private @Nullable RunRef mergeSpilled() {
        spill();
        rows = new RowBatch();
        memory.close();
        return RunMerger.merge(
                spilled,
                storage.runs(),
                id.bornSlot(),
                ChangeBuilder.INLINE_LIMIT_BYTES,
                Duplicates.NEWEST_WINS,
                Use.COMMIT,
                Cores.Priority.BULK);
    }

    private @Nullable RunRef write(Runs target, int inlineLimitBytes) {
        int[] order = PathOrder.of(rows.paths());
        int distinct = 0;
        for (int row : order) {
            if (distinct == 0 || rows.paths().compare(row, rows.paths(), order[distinct - 1]) != 0) {
                order[distinct++] = row;
            }
        }
        try (RunWriter writer = target.writer(id.bornSlot(), inlineLimitBytes, Use.COMMIT)) {
            writer.append(rows, order, 0, distinct);
            return writer.finish();
        }
    }
}
