package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;

/**
 * An equality delete file with no rows, on a column that the table seems to have dropped. Of Iceberg's readers only
 * Spark's can open a data file that comes with it, and only Spark's applies the name mapping unasked. Spark looks for
 * the column in the table's older schemas, and then deletes nothing. Flink and the generic reader look in the current
 * schema alone and fail, and the Arrow reader fails on any delete file.
 */
final class EmptyDeletes {
    /** No table has this field id, nor a schema with this id. */
    static final int UNUSED_ID = 0;

    private static final String COLUMN = "_ledgerline_deletes_nothing";

    /** An object is never changed, so other content needs another name. */
    private static final String NAME = TableMetadata.FOLDER + "empty-deletes.avro";

    private static final byte[] CONTENT =
            AvroFiles.write(new Schema.Parser().parse("""
            {"type":"record","name":"row","fields":[{"name":"%s","type":["null","int"],"field-id":%d}]}""".formatted(COLUMN, UNUSED_ID)), List.of());

    private EmptyDeletes() {}

    /** The only schema that has the column. No snapshot uses it. */
    static ObjectNode schema() {
        ObjectNode schema =
                JsonNodeFactory.instance.objectNode().put("type", "struct").put("schema-id", UNUSED_ID);
        schema.putArray("fields")
                .addObject()
                .put("id", UNUSED_ID)
                .put("name", COLUMN)
                .put("required", false)
                .put("type", "int");
        return schema;
    }

    /** Creates the files that Spark will open, if they are absent, and returns the entry for a reply's "delete-files". */
    static ObjectNode provide(Table table, TableInfo info) {
        Store folder = Stores.open(info.location());
        TableMetadata.provideFile(table, info, folder);
        if (folder.size(NAME) < 0) {
            folder.create(NAME, ByteBuffer.wrap(CONTENT));
        }
        return entry(info, TableMetadata.unpartitionedSpecId(info));
    }

    /** @param specId that of a spec without fields */
    static ObjectNode entry(TableInfo info, int specId) {
        ObjectNode file = JsonNodeFactory.instance
                .objectNode()
                .put("spec-id", specId)
                .put("content", "equality-deletes")
                .put("file-format", "avro")
                .put("file-path", info.location() + "/" + NAME)
                .put("file-size-in-bytes", CONTENT.length)
                .put("record-count", 0);
        file.putArray("partition");
        file.putArray("equality-ids").add(UNUSED_ID);
        return file;
    }
}
