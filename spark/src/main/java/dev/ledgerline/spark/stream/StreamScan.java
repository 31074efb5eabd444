package dev.ledgerline.spark.stream;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The scan of {@code readStream}. */
public record StreamScan(LedgerlineTable table, CaseInsensitiveStringMap options) implements Scan {
    @Override
    public StructType readSchema() {
        return table.layout().schema();
    }

    @Override
    public MicroBatchStream toMicroBatchStream(String checkpointLocation) {

        Options.requireForStreamingRead(options);
        return new TableStream(table.ref(), table.layout(), StreamOptions.of(options), null);
    }

    @Override
    public String description() {
        return "Ledgerline stream of " + table.name();
    }
}
