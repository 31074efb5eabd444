package dev.ledgerline.peers;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shape;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.delta.DeltaLog;
import org.apache.spark.sql.delta.DeltaOperations;
import org.apache.spark.sql.delta.Snapshot;
import org.apache.spark.sql.delta.actions.Action;
import org.apache.spark.sql.delta.actions.AddFile;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** The same Delta table as {@link KernelTable}'s, through Delta's transaction log on a local Spark. */
final class SparkTable implements TableFormat {
    private final Scenario scenario;
    private final String location;

    SparkTable(Scenario scenario) {
        this.scenario = scenario;
        this.location = scenario.folder().resolve("table").toString();
    }

    static SparkSession.Builder session(Path folder) {
        return SparkSession.builder()
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.driver.bindAddress", "127.0.0.1")
                .config("spark.driver.maxResultSize", 0)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.warehouse.dir", folder.resolve("warehouse").toString())
                .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
                .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog");
    }

    @Override
    public void start() {
        session(scenario.folder())
                .master("local[*]")
                .config("spark.hadoop.fs.file.impl", BareFileSystem.class.getName())
                .config("spark.delta.logStore.file.impl", LinkingLogStore.class.getName())
                .config("spark.databricks.delta.checkpoint.partSize", 100_000)
                .getOrCreate()
                .range(1)
                .count();
    }

    @Override
    public void build() {
        new KernelTable(scenario).build();
    }

    @Override
    public Writer newWriter() {
        return (adds, removes) -> {
            ActionText text = new ActionText(scenario.table());
            List<Action> actions = new ArrayList<>();
            for (long number : removes) {
                actions.add(add(number, null).remove());
            }
            for (long number : adds) {
                actions.add(add(number, text.statistics(number)));
            }
            // With a named operation, Delta keeps its checksum up to date instead of replaying the log.
            DeltaOperations.Write write = new DeltaOperations.Write(
                    removes.length == 0 ? SaveMode.Append : SaveMode.Overwrite,
                    Option.empty(),
                    Option.empty(),
                    Option.empty(),
                    Option.empty(),
                    Option.empty(),
                    Option.empty(),
                    Option.empty(),
                    Option.empty());
            log().startTransaction()
                    .commit(CollectionConverters.asScala(actions).toSeq(), write);
        };
    }

    @Override
    public void checkpoint() {
        log().checkpoint(newest(), Option.empty());
    }

    @Override
    public void plan(Query query, ObjLongConsumer<String> files) {
        if (query.equals(Query.ALL)) {
            newest().allFiles()
                    .select("path", "size")
                    .toLocalIterator()
                    .forEachRemaining(row -> files.accept(row.getString(0), row.getLong(1)));
            return;
        }
        // A query's input files come without their sizes, which the model supplies.
        for (String uri : SparkSession.active()
                .read()
                .format("delta")
                .load(location)
                .where(query.sql())
                .inputFiles()) {
            String path = URI.create(uri).getPath().substring(location.length() + 1);
            files.accept(
                    path, scenario.table().sizeBytes(scenario.table().names().numberOf(path)));
        }
    }

    private AddFile add(long number, @Nullable String statistics) {
        FileEntry entry = new FileEntry(scenario.table()).moveTo(number);
        ObjectNode action = Json.mapper().createObjectNode();
        action.putObject("add")
                .put("path", scenario.table().names().path(number))
                .put("size", entry.sizeBytes())
                .put("modificationTime", entry.modificationMillis())
                .put("dataChange", true)
                .put("stats", statistics)
                .putObject("partitionValues")
                .put("event_date", Shape.EVENT_DATE.text(entry.day()));
        return (AddFile) Action.fromJson(action.toString());
    }

    private DeltaLog log() {
        return DeltaLog.forTable(SparkSession.active(), location);
    }

    private Snapshot newest() {
        return log().update(false, Option.empty(), Option.empty());
    }
}
