package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * A stored manifest, as its list describes it.
 *
 * @param partitions their summary in Avro, which nobody changes
 */
record Manifest(
        String location, int bytes, boolean hasDeletes, int files, long rows, long fileBytes, ByteBuffer partitions) {
    /** The same for all entries, so that a manifest serves any version. A delete applies to data of its own number. */
    static final long SEQUENCE_NUMBER = 1;

    private static final int OBJECT_BYTES = 192;

    private static final Schema LISTED = new Schema.Parser().parse("""
            {"type":"record","name":"manifest_file","fields":[
              {"name":"manifest_path","type":"string","field-id":500},
              {"name":"manifest_length","type":"long","field-id":501},
              {"name":"partition_spec_id","type":"int","field-id":502},
              {"name":"content","type":"int","field-id":517},
              {"name":"sequence_number","type":"long","field-id":515},
              {"name":"min_sequence_number","type":"long","field-id":516},
              {"name":"added_snapshot_id","type":"long","field-id":503},
              {"name":"added_files_count","type":"int","field-id":504},
              {"name":"existing_files_count","type":"int","field-id":505},
              {"name":"deleted_files_count","type":"int","field-id":506},
              {"name":"added_rows_count","type":"long","field-id":512},
              {"name":"existing_rows_count","type":"long","field-id":513},
              {"name":"deleted_rows_count","type":"long","field-id":514},
              {"name":"partitions","default":null,"field-id":507,"type":["null",{"type":"array","element-id":508,"items":
                {"type":"record","name":"r508","fields":[
                  {"name":"contains_null","type":"boolean","field-id":509},
                  {"name":"contains_nan","type":["null","boolean"],"default":null,"field-id":518},
                  {"name":"lower_bound","type":["null","bytes"],"default":null,"field-id":510},
                  {"name":"upper_bound","type":["null","bytes"],"default":null,"field-id":511}]}}]}]}""");

    static ByteBuffer listOf(List<Manifest> manifests) {
        AvroFile list = new AvroFile(LISTED, Map.of("format-version", "2"));
        ByteSink record = new ByteSink(256);
        for (Manifest manifest : manifests) {
            manifest.writeTo(record);
            list.append(record);
        }
        return list.finish();
    }

    long heldBytes() {
        return OBJECT_BYTES + 2L * location.length() + partitions.capacity();
    }

    private void writeTo(ByteSink out) {
        byte[] path = location.getBytes(UTF_8);
        BinaryValues.writeBytes(path, 0, path.length, out);
        out.writeZigzag(bytes);
        out.writeZigzag(ManifestLayout.SPEC_ID);
        out.writeZigzag(hasDeletes ? 1 : 0);
        out.writeZigzag(SEQUENCE_NUMBER);
        out.writeZigzag(SEQUENCE_NUMBER);
        out.writeZigzag(LoadReply.HISTORY_ID);
        for (long existing : new long[] {files, rows}) {
            out.writeZigzag(0);
            out.writeZigzag(existing);
            out.writeZigzag(0);
        }
        for (int i = 0; i < partitions.capacity(); i++) {
            out.writeByte(partitions.get(i));
        }
    }
}
