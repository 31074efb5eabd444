package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Figure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;

/** Iceberg's format 2 as a Hadoop table, with manifests in Zstandard. It keeps no removal records. */
final class IcebergTable implements TableFormat {
    static final String NAME = "table";

    private static final int FORMAT_VERSION = 2;
    /** About the 8 MB at which Iceberg cuts manifests itself. */
    private static final int MANIFEST_POSITIONS = 20_000;

    private static final Map<String, String> PROPERTIES = Map.of(
            TableProperties.FORMAT_VERSION,
            Integer.toString(FORMAT_VERSION),
            "write.manifest.compression-codec",
            "zstd",
            // By default, a writer that loses four races gives up.
            TableProperties.COMMIT_NUM_RETRIES,
            "1000",
            TableProperties.COMMIT_MIN_RETRY_WAIT_MS,
            "20",
            TableProperties.COMMIT_MAX_RETRY_WAIT_MS,
            "1000");

    private final Scenario scenario;
    private final String location;
    private final IcebergFiles files;
    private final HadoopTables tables;
    private @Nullable Table opened;

    IcebergTable(Scenario scenario) {
        Configuration hadoop = BareFileSystem.configuration();
        // By default, a writer that finds the lock taken sleeps for five seconds.
        hadoop.setInt("iceberg.tables.hadoop.lock.acquire-interval-ms", 2);
        this.scenario = scenario;
        this.location = scenario.folder().resolve(NAME).toString();
        this.files = new IcebergFiles(scenario.table());
        this.tables = new HadoopTables(hadoop);
    }

    @Override
    public void build() {
        Table table = tables.create(files.schema(), files.partitioning(), PROPERTIES, location);
        AppendFiles append = table.newFastAppend();
        LongStream.range(0, (scenario.spec().rows() + MANIFEST_POSITIONS - 1) / MANIFEST_POSITIONS)
                .parallel()
                .mapToObj(index -> writeManifest(table, index * MANIFEST_POSITIONS))
                .forEachOrdered(append::appendManifest);
        append.commit();
    }

    @Override
    public Writer newWriter() {
        Table table = tables.load(location);
        return (adds, removes) -> {
            var added = Arrays.stream(adds).mapToObj(files::withStatistics);
            if (removes.length == 0) {
                AppendFiles append = table.newFastAppend();
                added.forEach(append::appendFile);
                append.commit();
            } else {
                RewriteFiles rewrite = table.newRewrite()
                        .validateFromSnapshot(table.currentSnapshot().snapshotId());
                Arrays.stream(removes).mapToObj(files::withoutStatistics).forEach(rewrite::deleteFile);
                added.forEach(rewrite::addFile);
                rewrite.commit();
            }
        };
    }

    @Override
    public void checkpoint() {
        tables.load(location)
                .rewriteManifests()
                .clusterBy(file -> file.partition().get(0, Integer.class))
                .commit();
    }

    @Override
    public void plan(Query query, ObjLongConsumer<String> planned) {
        if (opened == null) {
            opened = tables.load(location);
        }
        try (CloseableIterable<FileScanTask> tasks =
                opened.newScan().filter(files.filter(query)).planFiles()) {
            tasks.forEach(
                    task -> planned.accept(task.file().location(), task.file().fileSizeInBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<Figure> servePlans() {
        return IcebergClient.measure(scenario);
    }

    private ManifestFile writeManifest(Table table, long first) {
        ManifestWriter<DataFile> writer = ManifestFiles.write(
                FORMAT_VERSION,
                files.partitioning(),
                table.io().newOutputFile(location + "/metadata/base-" + first + ".avro"),
                null,
                Map.of(TableProperties.AVRO_COMPRESSION, "zstd"));
        try (writer) {
            scenario.live(first, first + MANIFEST_POSITIONS)
                    .mapToObj(files::withStatistics)
                    .forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toManifestFile();
    }
}
