package dev.ledgerline.spark.write;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.Json;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.spark.scan.FilePart;
import dev.ledgerline.spark.scan.ListedFiles;
import dev.ledgerline.spark.scan.WholeRowReaders;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import scala.Tuple2;

/** On an executor, takes rows out of files: by longer deletion vectors or, where those are not worthwhile, by writing the rest anew. */
public record VectorWriter(TaskWriters writers, WholeRowReaders readers) implements Serializable {
    private static final int MOST_FILES_PER_TASK = 100;

    /** Returns a {@link Handle#toMessage message} for each part of the work. */
    public static List<WriterCommitMessage> onExecutors(TaskWriters writers, Map<String, RoaringBitmap> deleted) {
        if (deleted.isEmpty()) {
            return List.of();
        }
        JavaSparkContext spark =
                JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext());
        List<Tuple2<String, RoaringBitmap>> files = deleted.entrySet().stream()
                .map(file -> new Tuple2<>(file.getKey(), file.getValue()))
                .toList();
        int tasks = Math.max(Math.min(files.size(), spark.defaultParallelism()), files.size() / MOST_FILES_PER_TASK);
        return spark.parallelize(files, tasks)
                .mapPartitions(new VectorWriter(writers, WholeRowReaders.of(writers.layout(), true))::write)
                .collect();
    }

    private Iterator<WriterCommitMessage> write(Iterator<Tuple2<String, RoaringBitmap>> files) throws IOException {
        List<Object> actions = new ArrayList<>();
        try (TaskWriter rest = new TaskWriter(writers)) {
            while (files.hasNext()) {
                Tuple2<String, RoaringBitmap> lost = files.next();
                DataFile file = writers.table().entryOf(lost._1());
                RoaringBitmap all = RoaringBitmap.or(lost._2(), DeletedRows.of(file.deletionVector()));
                DeletionVector vector = vectorOf(file, all);
                if (vector == null) {
                    copyOthers(file, lost._2(), rest);
                }
                actions.add(
                        vector == null
                                ? Map.of("remove", Map.of("path", file.path()))
                                : Map.of("add", file.withDeletionVector(vector)));
            }
            Handle changed = new TableStore(writers.table())
                    .recordBy(
                            writers.parsedDefinition(),
                            change -> actions.stream().map(Json::toBytes).forEach(line -> {
                                change.feed(line, 0, line.length);
                                change.feed(new byte[] {'\n'}, 0, 1);
                            }));
            return List.of(changed.toMessage(), rest.commit()).iterator();
        }
    }

    /** Null also if the entry's count of rows is false, since counts and feeds work out a marked file's rows from it. */
    private @Nullable DeletionVector vectorOf(DataFile file, RoaringBitmap deleted) {
        long stated = file.stats() == null ? 0 : FileStatistics.rowsIn(file.stats());
        DeletionVector vector = DeletedRows.toVectorIfWorthwhile(deleted, stated);
        if (vector == null) {
            return null;
        }
        Store folder = Stores.open(
                SpareFolder.toRead(file.root(), writers.table().location(), file.path(), file.size(), Stores::open));
        StoredFooter footer = StoredFooter.of(folder, file.path(), file.size(), Integer.MAX_VALUE);
        return footer != null && footer.records() == stated ? vector : null;
    }

    private void copyOthers(DataFile file, RoaringBitmap deleted, TaskWriter target) throws IOException {
        try (PartitionReader<InternalRow> rows =
                readers.createReader(new ListedFiles(writers.table(), List.of(FilePart.whole(file))))) {
            while (rows.next()) {
                InternalRow row = rows.get();
                if (!deleted.contains(Math.toIntExact(row.getLong(row.numFields() - 1)))) {
                    target.write(row);
                }
            }
        }
    }
}
