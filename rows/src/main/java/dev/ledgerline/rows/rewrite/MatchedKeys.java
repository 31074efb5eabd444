package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The source rows of an upsert that have found a match, in all the batches of files that were read. */
final class MatchedKeys {
    private final RoaringBitmap matched;

    /** Those whose events have deleted a stored row and inserted another. */
    private final RoaringBitmap insertedAgain;

    private final RoaringBitmap inSeveralBatches = new RoaringBitmap();

    MatchedKeys() {
        this(new RoaringBitmap(), new RoaringBitmap());
    }

    /** Of one batch. */
    MatchedKeys(RoaringBitmap matched, RoaringBitmap insertedAgain) {
        this.matched = matched;
        this.insertedAgain = insertedAgain;
    }

    RoaringBitmap rows() {
        return matched;
    }

    /** Refuses a key that is inserted again by one batch, which cannot know what becomes of its rows in another. */
    void add(MatchedKeys others) {
        inSeveralBatches.or(RoaringBitmap.and(matched, others.matched));
        inSeveralBatches.or(others.inSeveralBatches);
        matched.or(others.matched);
        insertedAgain.or(others.insertedAgain);
        RoaringBitmap unsure = RoaringBitmap.and(insertedAgain, inSeveralBatches);
        if (!unsure.isEmpty()) {
            throw LedgerlineException.badRequest("The source deletes the key of its row " + unsure.first()
                    + " and inserts it again, and the table has that key several times. Nothing was changed. Merge the"
                    + " deletes first and the later rows afterwards, or delete the table's extra rows.");
        }
    }

    /** For the task that inserts the other rows. A worker of 0.5.0 writes and reads only the first bitmap. */
    byte[] toNote() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            for (RoaringBitmap part : parts()) {
                part.runOptimize();
                part.serialize(out);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static MatchedKeys fromNote(byte[] note) {
        MatchedKeys keys = new MatchedKeys();
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(note))) {
            for (RoaringBitmap part : keys.parts()) {
                if (in.available() > 0) {
                    part.deserialize(in);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return keys;
    }

    private List<RoaringBitmap> parts() {
        return List.of(matched, insertedAgain, inSeveralBatches);
    }
}
