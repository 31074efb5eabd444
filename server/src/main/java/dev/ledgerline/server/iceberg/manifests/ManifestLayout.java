package dev.ledgerline.server.iceberg.manifests;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.server.iceberg.IcebergSchema;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * What all manifests of a snapshot share.
 *
 * @param header a manifest's metadata, but for its content
 */
record ManifestLayout(
        Schema entry,
        Map<String, String> header,
        List<Statistics.Column> partitionColumns,
        List<Statistics.Column> statistics) {
    static final int SPEC_ID = 0;

    static ManifestLayout of(TableDefinition table, long files) {
        IcebergSchema schema = new IcebergSchema(table);
        JsonNode spec = schema.partitionSpec(SPEC_ID).get("fields");
        List<DataType> types =
                table.partitionColumns().stream().map(Field::type).toList();
        String entry = """
            {"type":"record","name":"manifest_entry","fields":[
              {"name":"status","type":"int","field-id":0},
              {"name":"snapshot_id","type":["null","long"],"default":null,"field-id":1},
              {"name":"sequence_number","type":["null","long"],"default":null,"field-id":3},
              {"name":"file_sequence_number","type":["null","long"],"default":null,"field-id":4},
              {"name":"data_file","field-id":2,"type":{"type":"record","name":"r2","fields":[
                {"name":"content","type":"int","field-id":134},
                {"name":"file_path","type":"string","field-id":100},
                {"name":"file_format","type":"string","field-id":101},
                {"name":"partition","type":{"type":"record","name":"r102","fields":%s},"field-id":102},
                {"name":"record_count","type":"long","field-id":103},
                {"name":"file_size_in_bytes","type":"long","field-id":104},
                %s, %s, %s, %s, %s, %s,
                {"name":"sort_order_id","type":["null","int"],"default":null,"field-id":140},
                {"name":"referenced_data_file","type":["null","string"],"default":null,"field-id":143}]}}]}""".formatted(
                        Partitions.avroFields(spec, types),
                        map("column_sizes", 108, 117, "long"),
                        map("value_counts", 109, 119, "long"),
                        map("null_value_counts", 110, 121, "long"),
                        map("nan_value_counts", 137, 138, "long"),
                        map("lower_bounds", 125, 126, "bytes"),
                        map("upper_bounds", 128, 129, "bytes"));
        Map<String, String> header = Map.of(
                "format-version", "2",
                "schema", schema.schema(schema.id()).toString(),
                "schema-id", Integer.toString(schema.id()),
                "partition-spec", spec.toString(),
                "partition-spec-id", Integer.toString(SPEC_ID));
        return new ManifestLayout(
                new Schema.Parser().parse(entry),
                header,
                Statistics.partitionsOf(table),
                Statistics.shownFor(table, files));
    }

    List<DataType> partitionTypes() {
        return partitionColumns.stream().map(Statistics.Column::type).toList();
    }

    private static String map(String name, int id, int keyId, String valueType) {
        return String.format(Locale.ROOT, """
            {"name":"%s","default":null,"field-id":%d,"type":["null",{"type":"array","logicalType":"map","items":
              {"type":"record","name":"k%3$d_v%4$d","fields":[
                {"name":"key","type":"int","field-id":%3$d},{"name":"value","type":"%5$s","field-id":%4$d}]}}]}""", name, id, keyId, keyId + 1, valueType);
    }
}
