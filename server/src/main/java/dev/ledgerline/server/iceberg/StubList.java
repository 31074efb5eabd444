package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecordBuilder;

/**
 * The manifest list of every snapshot of a table that takes appends. Its one entry stands for all the table's files, and
 * names a manifest that does not exist. An append copies the entry unopened. Whatever must know the files, such as an
 * overwrite or a reader that plans by itself, opens it and fails with its name.
 */
final class StubList {
    static final String MANIFEST = "ledgerline-takes-only-appends-and-scans-planned-by-its-server.avro";

    private static final int CACHED_BYTES = 256;

    /** Too long for any writer to merge it with another. */
    private static final long MANIFEST_BYTES = 1L << 30;

    private static final Schema ENTRY = new Schema.Parser().parse("""
            {"type":"record","name":"manifest_file","fields":[
              {"name":"manifest_path","type":"string","field-id":500},
              {"name":"manifest_length","type":"long","field-id":501},
              {"name":"partition_spec_id","type":"int","field-id":502},
              {"name":"content","type":"int","field-id":517,"default":0},
              {"name":"sequence_number","type":"long","field-id":515,"default":0},
              {"name":"min_sequence_number","type":"long","field-id":516,"default":0},
              {"name":"added_snapshot_id","type":"long","field-id":503,"default":0},
              {"name":"added_files_count","type":"int","field-id":504,"default":0},
              {"name":"existing_files_count","type":"int","field-id":505,"default":1},
              {"name":"deleted_files_count","type":"int","field-id":506,"default":0},
              {"name":"added_rows_count","type":"long","field-id":512,"default":0},
              {"name":"existing_rows_count","type":"long","field-id":513,"default":1},
              {"name":"deleted_rows_count","type":"long","field-id":514,"default":0}]}""");

    /** It is looked for again each minute, in case someone has removed it. */
    private record Stored(String location, long minute) {}

    private StubList() {}

    /** Returns its location, and creates it if it is absent. */
    static String provide(TableInfo info, int specId, Cache cache) {
        String name = TableMetadata.FOLDER + "appends-" + specId + ".avro";
        Stored stored = new Stored(info.location() + "/" + name, TimeUnit.NANOSECONDS.toMinutes(System.nanoTime()));
        if (cache.peek(stored) == null) {
            Store folder = Stores.open(info.location());
            if (folder.size(name) < 0) {
                GenericRecordBuilder entry = new GenericRecordBuilder(ENTRY)
                        .set("manifest_path", info.location() + "/" + TableMetadata.FOLDER + MANIFEST)
                        .set("manifest_length", MANIFEST_BYTES)
                        .set("partition_spec_id", specId);
                folder.create(name, ByteBuffer.wrap(AvroFiles.write(ENTRY, List.of(entry.build()))));
            }
            cache.put(stored, stored, CACHED_BYTES);
        }
        return stored.location;
    }
}
