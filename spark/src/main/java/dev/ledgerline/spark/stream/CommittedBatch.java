package dev.ledgerline.spark.stream;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.FileChanges;
import dev.ledgerline.client.FileChanges.Place;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.spark.LedgerlineTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.util.Utils;

/** The files that a table got under a stream's last epoch. */
record CommittedBatch(LedgerlineTable table, List<DataFile> files) {
    private static final int HISTORY_PAGE = 1000;

    /** Empty if that commit has expired, or if a restore has made it uncertain which it was. */
    static Optional<CommittedBatch> find(LedgerlineTable table, String app, long epoch, long newest) {
        TableClient client = table.ref().client();
        Predicate<CommitInfo> hasEpoch = commit -> Objects.equals(
                client.describe(At.version(commit.version())).epochs().get(app), epoch);
        Optional<CommitInfo> first = Optional.empty();
        List<CommitInfo> page;
        do {
            page = client.history(first.map(CommitInfo::version).orElse(newest + 1), HISTORY_PAGE);
            if (!page.isEmpty() && !hasEpoch.test(page.get(page.size() - 1))) {
                page = page.stream().takeWhile(hasEpoch).toList();
            }
            for (CommitInfo commit : page) {
                if (commit.kind() == CommitKind.RESTORE) {
                    return Optional.empty();
                }
                first = Optional.of(commit);
            }
        } while (page.size() == HISTORY_PAGE);
        return first.map(CommitInfo::version)
                .filter(version -> !client.history(version, 1).isEmpty())
                .map(version -> new CommittedBatch(table, addedBy(version, client)));
    }

    private static List<DataFile> addedBy(long version, TableClient client) {
        List<DataFile> files = new ArrayList<>();
        new FileChanges(client, List.of(), new Place(version - 1, 0), new Place(version, 0), DeletedRows::leaving)
                .forEachRemaining(change -> files.addAll(change.after()));
        return files;
    }

    /** One task compares them, as it would for the feed of a commit that put those files in place of these. */
    boolean hasSameRowsAs(List<DataFile> others) {
        ChangeReaders readers = ChangeReaders.of(table.layout());
        byte[] task = Utils.serialize(ChangeTask.between(table.ref(), files, others));
        return JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext())
                .parallelize(List.of(task), 1)
                .map(bytes -> {
                    try (PartitionReader<?> changed =
                            readers.createReader(Utils.deserialize(bytes, ChangeTask.class.getClassLoader()))) {
                        return !changed.next();
                    }
                })
                .first();
    }
}
