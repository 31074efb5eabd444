package dev.ledgerline.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericArrayData;
import org.apache.flink.table.data.GenericMapData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.FlinkSchemaUtil;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.sink.FlinkSink;
import org.apache.iceberg.flink.sink.IcebergSink;

/**
 * Streams events through one of Iceberg's two sinks, from the newest checkpoint on. Its arguments are the sink's name,
 * the count of events, the checkpoints' folder, and the catalog's properties as names and values.
 */
final class FlinkJob {
    private FlinkJob() {}

    public static void main(String[] arguments) throws Exception {
        String sink = arguments[0];
        Map<String, String> catalog = new HashMap<>();
        for (int i = 3; i < arguments.length; i += 2) {
            catalog.put(arguments[i], arguments[i + 1]);
        }
        TableLoader table = TableLoader.fromCatalog(
                CatalogLoader.rest("ledger", new org.apache.hadoop.conf.Configuration(), catalog),
                TableIdentifier.of("default", "events"));
        table.open();
        TypeInformation<RowData> type =
                InternalTypeInfo.of(FlinkSchemaUtil.convert(table.loadTable().schema()));

        var flink = StreamExecutionEnvironment.createLocalEnvironment(1, settings(Path.of(arguments[2])));
        long count = Long.parseLong(arguments[1]);
        // It never ends, since Flink would then delete its checkpoints, and a restart would begin anew.
        var source = new DataGeneratorSource<>(
                id -> event(sink, id),
                Long.MAX_VALUE,
                RateLimiterStrategy.perSecond(IngestTest.EVENTS_PER_SECOND),
                type);
        var events = flink.fromSource(source, WatermarkStrategy.noWatermarks(), "events")
                .uid("events")
                .filter(event -> event.getLong(1) < count);
        if (sink.equals("FlinkSink")) {
            FlinkSink.forRowData(events).tableLoader(table).uidPrefix("sink").append();
        } else {
            IcebergSink.forRowData(events).tableLoader(table).uidSuffix("sink").append();
        }
        flink.execute();
    }

    private static Configuration settings(Path checkpoints) throws IOException {
        Map<String, String> settings = new HashMap<>(Map.of(
                "execution.checkpointing.interval",
                "500ms",
                "execution.checkpointing.dir",
                Files.createDirectories(checkpoints).toUri().toString(),
                "execution.checkpointing.externalized-checkpoint-retention",
                "RETAIN_ON_CANCELLATION",
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "1000",
                "rest.bind-port",
                "0"));
        List.of("rest.bind-address", "rest.address", "jobmanager.bind-host", "taskmanager.bind-host")
                .forEach(name -> settings.put(name, "127.0.0.1"));
        newestIn(checkpoints).ifPresent(newest -> settings.put("execution.state-recovery.path", newest.toString()));
        return Configuration.fromMap(settings);
    }

    private static Optional<Path> newestIn(Path checkpoints) throws IOException {
        try (Stream<Path> files = Files.walk(checkpoints)) {
            return files.filter(file -> file.endsWith("_metadata"))
                    .max(Comparator.comparing(file -> file.toFile().lastModified()));
        }
    }

    private static RowData event(String source, long id) {
        int number = (int) id;
        return GenericRowData.of(
                StringData.fromString(source),
                id,
                number % 2,
                number % 2 == 0,
                number % 100,
                number % 1000,
                number,
                number / 2f,
                number / 4d,
                DecimalData.fromUnscaledLong(id, 12, 2),
                TimestampData.fromEpochMillis(id),
                TimestampData.fromEpochMillis(id),
                Long.toString(id).getBytes(StandardCharsets.UTF_8),
                GenericRowData.of(id),
                new GenericArrayData(new Object[] {StringData.fromString(source)}),
                new GenericMapData(Map.of(StringData.fromString("k"), id)));
    }
}
