package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifest list of the newest snapshot of a table that takes appends. Its entries stand for all the table's files, and
 * name manifests that do not exist. An append copies them unopened. Whatever must know the files, such as an overwrite or a
 * reader that plans by itself, opens one and fails with its name. An incremental read opens only those that its snapshots
 * added, so there is an entry for each version that shares the list.
 */
final class StubList {
    static final String MANIFEST = "ledgerline-takes-only-appends-and-scans-planned-by-its-server.avro";

    private static final Logger LOG = LoggerFactory.getLogger(StubList.class);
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
              {"name":"added_snapshot_id","type":"long","field-id":503},
              {"name":"added_files_count","type":"int","field-id":504,"default":1},
              {"name":"existing_files_count","type":"int","field-id":505,"default":1},
              {"name":"deleted_files_count","type":"int","field-id":506,"default":0},
              {"name":"added_rows_count","type":"long","field-id":512,"default":1},
              {"name":"existing_rows_count","type":"long","field-id":513,"default":1},
              {"name":"deleted_rows_count","type":"long","field-id":514,"default":0}]}""");

    /** It is looked for again each minute, in case someone has removed it. */
    private record Stored(String location, long minute) {}

    private StubList() {}

    /** Returns its location, and creates it if it is absent. */
    static String provide(TableInfo info, int specId, Cache cache) {
        String name = StockFolders.of(info.id()).listOf(info.version(), specId);
        Stored stored = new Stored(info.location() + "/" + name, TimeUnit.NANOSECONDS.toMinutes(System.nanoTime()));
        if (cache.peek(stored) == null) {
            try {
                Store folder = Stores.open(info.location());
                if (folder.size(name) < 0) {
                    folder.create(name, ByteBuffer.wrap(AvroFiles.write(ENTRY, entries(info, specId))));
                }
                cache.put(stored, stored, CACHED_BYTES);
            } catch (StoreException e) {
                // A full store must not stop readers, which need no list.
                LOG.warn("Iceberg's writers cannot append without {}: {}", stored.location, e.detail());
            }
        }
        return stored.location;
    }

    private static List<GenericRecord> entries(TableInfo info, int specId) {
        long first = StockFolders.firstVersionOfList(info.version());
        return LongStream.range(first, first + StockFolders.VERSIONS_PER_LIST)
                .<GenericRecord>mapToObj(version -> new GenericRecordBuilder(ENTRY)
                        .set("manifest_path", info.location() + "/" + TableMetadata.FOLDER + version + "/" + MANIFEST)
                        .set("manifest_length", MANIFEST_BYTES)
                        .set("partition_spec_id", specId)
                        .set("added_snapshot_id", version)
                        .build())
                .toList();
    }
}
