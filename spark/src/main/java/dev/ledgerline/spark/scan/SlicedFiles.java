package dev.ledgerline.spark.scan;

import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;

/** The files of some slices, up to {@code mostBytes} each. A slice is fetched once the task has come to it. */
record SlicedFiles(List<Slice> slices, long mostBytes) implements TaskInput {
    /** Bounds the driver's memory, as it lists the files that are too large for one task. */
    private static final int MOST_LARGE_FILES = 100_000;

    /** One task for each slice. */
    static List<TaskInput> each(FileSelection files, long mostBytes) {
        return files.slices().stream()
                .<TaskInput>map(slice -> new SlicedFiles(List.of(slice), mostBytes))
                .toList();
    }

    /** Divides a plan that the driver cannot hold among tasks, by its bytes. */
    static List<TaskInput> divide(FileSelection files) {
        Summary sizes = files.table().client().summary(SummaryRequest.of(files.request()));
        long taskBytes = Math.max(
                SparkSession.active().sessionState().conf().filesMaxPartitionBytes(), sizes.bytes() / MOST_LARGE_FILES);
        long mostBytes = 2 * taskBytes;
        List<DataFile> large =
                sizes.largestBytes() > mostBytes ? files.list(file -> file.size() > mostBytes) : List.of();
        long slices = (sizes.bytes() - large.stream().mapToLong(DataFile::size).sum()) / taskBytes;
        List<TaskInput> tasks = new ArrayList<>(ListedFiles.divide(files.table(), large));
        tasks.addAll(each(files.inAtLeast(slices), mostBytes));
        return tasks;
    }

    @Override
    public TableRef table() {
        return slices.get(0).table();
    }

    @Override
    public Stream<FilePart> parts() {
        return slices.stream()
                .flatMap(slice -> slice.fetch().stream())
                .filter(file -> file.size() <= mostBytes)
                .map(FilePart::whole);
    }
}
