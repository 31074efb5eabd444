package dev.ledgerline.iceberg;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.legacy.api.TableSchema;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.source.FlinkInputFormat;
import org.apache.iceberg.flink.source.FlinkInputSplit;
import org.apache.iceberg.flink.source.FlinkSource;

/** Iceberg's reader for Flink. */
final class Flink {
    private Flink() {}

    /** Through the older of its two sources, which needs no cluster. Both have the same planner and file reader. */
    @SuppressWarnings("deprecation")
    static List<Long> longs(
            String uri, Map<String, String> catalogProperties, String table, String column, Map<String, String> options)
            throws IOException {
        Map<String, String> properties = new HashMap<>(catalogProperties);
        properties.put("uri", uri);
        CatalogLoader catalog = CatalogLoader.rest("ledger", new Configuration(), properties);
        List<Long> values = new ArrayList<>();
        try (TableLoader loader = TableLoader.fromCatalog(catalog, TableIdentifier.of("default", table))) {
            FlinkInputFormat format = FlinkSource.forRowData()
                    .tableLoader(loader)
                    .project(TableSchema.builder()
                            .field(column, DataTypes.BIGINT())
                            .build())
                    .setAll(options)
                    .buildFormat();
            for (FlinkInputSplit split : format.createInputSplits(1)) {
                format.open(split);
                try {
                    while (!format.reachedEnd()) {
                        RowData row = format.nextRecord(null);
                        values.add(row.isNullAt(0) ? null : row.getLong(0));
                    }
                } finally {
                    format.close();
                }
            }
        }
        return values;
    }
}
