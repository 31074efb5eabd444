package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.JsonParser;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import java.io.IOException;
import org.roaringbitmap.RoaringBitmap;

/** Reads and checks the {@code deletionVector} of an add. */
final class VectorParser {
    private VectorParser() {}

    static DeletionVector parse(JsonParser json) throws IOException {
        JsonTokens.requireObject(json, ActionField.DELETION_VECTOR.jsonName);
        String type = "";
        String text = "";
        long size = 0;
        long cardinality = 0;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            switch (name) {
                case "storageType" -> type = json.getText();
                case "pathOrInlineDv" -> text = json.getText();
                case "sizeInBytes" -> size = JsonTokens.requireCount(json, name);
                case "cardinality" -> cardinality = JsonTokens.requireCount(json, name);
                default -> {}
            }
            json.skipChildren();
        }
        if (!type.equals(DeletionVector.INLINE)) {
            throw refusal("its storageType is not \"i\", for inline");
        } else if (size > DeletionVector.MAX_BYTES) {
            throw refusal("it has more than " + DeletionVector.MAX_BYTES + " bytes");
        } else if (text.length() != (size + 3) / 4 * 5) {
            throw refusal("its sizeInBytes is not the length of its text");
        }
        return new DeletionVector(type, text, (int) size, cardinality);
    }

    /** Gives the vector to a row that has its statistics. */
    static void store(DeletionVector vector, RowBatch rows, int row) {
        RoaringBitmap deleted;
        try {
            deleted = DeletedRows.of(vector);
        } catch (IllegalArgumentException e) {
            throw refusal(String.valueOf(e.getMessage()));
        }
        LongVector records = rows.longs(StreamId.NUM_RECORDS);
        if (deleted.getLongCardinality() != vector.cardinality()) {
            throw refusal("its cardinality is not the number of its rows");
        } else if (!records.isPresent(row) || deleted.last() >= records.get(row)) {
            throw refusal("the file's numRecords, which must count deleted rows too, is missing or too low");
        }
        StoredVectors.set(rows, row, vector);
    }

    private static LedgerlineException refusal(String fault) {
        return LedgerlineException.badRequest("\"deletionVector\" cannot be used, since " + fault
                + ". Correct it, or rewrite the file without the deleted rows.");
    }
}
