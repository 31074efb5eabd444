package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Sizes;

/** What a change of columns, settings or comments makes of a table's definition. */
final class Alteration {
    private Alteration() {}

    static TableDefinition apply(TableChange how, TableState draft) {
        TableDefinition next = draft.definition();
        ColumnChanges changes = how.changeColumns();
        if (changes != null) {
            next = next.changing(changes, draft.id());
        }
        if (!how.addColumns().isEmpty()) {
            next = next.gaining(how.addColumns(), draft.id());
        }
        // These may name a new column.
        if (!how.properties().isEmpty()) {
            next = next.withProperties(how.properties());
            TableProperties.requireEffective(draft.definition().properties(), how.properties());
        }
        if (!how.comments().isEmpty()) {
            next = Comments.changing(next, how.comments());
        }
        if (!how.addColumns().isEmpty() || changes != null || !how.comments().isEmpty()) {
            requireCreatable(next);
        }
        if (how.indexColumns() != null) {
            next = next.withIndexColumns(how.indexColumns());
        }
        if (how.keyColumns() != null) {
            next = next.withKeyColumns(how.keyColumns());
        }
        return how.retention() == null ? next : next.withRetention(how.retention());
    }

    /** Every coordinator holds the schema whole, so it may not grow past what one request could have created. */
    private static void requireCreatable(TableDefinition definition) {
        byte[] json = Json.toBytes(definition);
        if (json.length > Json.MAX_REQUEST_BYTES) {
            throw LedgerlineException.tooLarge("With these columns the schema would take "
                    + Sizes.describe(json.length) + " as JSON, and the limit is "
                    + Sizes.describe(Json.MAX_REQUEST_BYTES) + ". Nothing was written. Shorten their metadata.");
        }
        Json.readRequest(json, TableDefinition.class);
    }
}
