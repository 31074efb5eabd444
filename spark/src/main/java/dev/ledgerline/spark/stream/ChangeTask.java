package dev.ledgerline.spark.stream;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.FileChange;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.FilePart;
import dev.ledgerline.spark.scan.ListedFiles;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.read.InputPartition;
import org.jspecify.annotations.Nullable;

/** What one task of a feed of changed rows reads. */
record ChangeTask(TableRef table, List<Step> steps) implements InputPartition {
    /** A {@link FileChange}, or one file of a one-sided one. */
    record Step(
            long version,
            long timeMillis,
            List<FilePart> before,
            List<FilePart> after,
            @Nullable List<List<String>> key)
            implements Serializable {
        private long work() {
            return Stream.concat(before.stream(), after.stream())
                    .mapToLong(part -> part.bytes() + ListedFiles.OPENING_BYTES)
                    .sum();
        }
    }

    static List<ChangeTask> divide(TableRef table, List<FileChange> changes) {
        return grouped(table, changes.stream().flatMap(ChangeTask::stepsOf).toList());
    }

    /** The rows of its first snapshot count as inserted. */
    static List<ChangeTask> divide(TableRef table, StreamBatch batch) {
        StreamPosition start = batch.start();
        Stream<Step> snapshot = parts(batch.files()).stream()
                .map(part -> new Step(start.version(), start.timeMillis(), List.of(), List.of(part), null));
        return grouped(
                table,
                Stream.concat(snapshot, batch.changes().stream().flatMap(ChangeTask::stepsOf))
                        .toList());
    }

    /** The rows by which two sets of files differ, under no version. */
    static ChangeTask between(TableRef table, List<DataFile> before, List<DataFile> after) {
        return new ChangeTask(table, List.of(new Step(0, 0, parts(before), parts(after), null)));
    }

    private static Stream<Step> stepsOf(FileChange change) {
        long version = change.commit().version();
        long timeMillis = change.commit().time().toEpochMilli();
        List<FilePart> before = parts(change.before());
        List<FilePart> after = parts(change.after());
        return change.isOneSided()
                ? Stream.concat(
                        before.stream().map(part -> new Step(version, timeMillis, List.of(part), List.of(), null)),
                        after.stream().map(part -> new Step(version, timeMillis, List.of(), List.of(part), null)))
                : Stream.of(new Step(version, timeMillis, before, after, change.key()));
    }

    private static List<FilePart> parts(List<DataFile> files) {
        return files.stream().map(FilePart::whole).toList();
    }

    private static List<ChangeTask> grouped(TableRef table, List<Step> steps) {
        long taskBytes =
                ListedFiles.taskBytes(steps.stream().mapToLong(Step::work).sum());
        List<ChangeTask> tasks = new ArrayList<>();
        long work = 0;
        for (int first = 0, i = 0; i < steps.size(); i++) {
            work += steps.get(i).work();
            if (work >= taskBytes || i == steps.size() - 1) {
                tasks.add(new ChangeTask(table, List.copyOf(steps.subList(first, i + 1))));
                first = i + 1;
                work = 0;
            }
        }
        return tasks;
    }
}
