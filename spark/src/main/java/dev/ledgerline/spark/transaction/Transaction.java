package dev.ledgerline.spark.transaction;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.dml.InsertOnlyMerge;
import dev.ledgerline.spark.scan.Conditions;
import dev.ledgerline.spark.scan.FileGroups;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PartitionFilter;
import dev.ledgerline.spark.transaction.provenance.CachedQueries;
import dev.ledgerline.spark.write.Effect;
import dev.ledgerline.spark.write.Overwrite;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the running statement's commit is checked against, by the rule in docs/spark.md.
 *
 * <p>The transaction begins at the oldest version that the statement's rows rest on: one that it scans, one that the
 * program states, or one that Spark's lineage shows behind a checkpoint or an RDD. The coordinator checks the commits
 * from there on. {@link EarlierRows} has the reads that rows may rest on unseen.
 */
public record Transaction(LedgerlineTable table, Isolation isolation) {

    public static Transaction on(LedgerlineTable table, CaseInsensitiveStringMap options) {
        return new Transaction(table, Isolation.of(table, options));
    }

    /** Spark runs a MERGE that only inserts as an append, which shows only in that it scans its own target. */
    public Effect append() {
        TableRef target = table.ref();
        Read scan = RunningStatement.scanned(target).orElse(null);
        String keys = table.insertOnlyMerge().map(InsertOnlyMerge::finish).orElse(null);
        EarlierRows earlier = earlierRows(target);
        Read read =
                read().map(all -> earlier.mayExist() ? all : all.byKeys(keys)).orElse(null);
        if (scan != null) {
            earlier.requireUnchangedByOthers().requireUnrevised(FileGroups.ALL).letThrough();
        } else if (isolation.isSerializable()) {
            Read collected = earlier.requireNoInserts().orElse(null);
            if (collected != null && read == null) {
                return Effect.append().from(collected, true);
            }
            read = collected == null || read == null ? read : read.and(collected);
        } else {
            earlier.requireNoMerges();
        }
        Effect append = checked(Effect.append(), read);
        Read fresh = RunningStatement.scanned(target, source -> !CachedQueries.pins(source))
                .orElse(null);
        if (!isolation.followsEarlierReads() || read == null || (fresh != null && fresh.oldest() <= read.oldest())) {
            return append;
        }
        long oldest = read.oldest();
        boolean isOfItsBatch = RunningStatement.readByItsBatch(target)
                .filter(batch -> batch.newest() <= oldest)
                .isPresent();
        return append.of(new KeptRows(fresh, RunningStatement.mayRestOnAbsence(target), isOfItsBatch));
    }

    /**
     * If the new rows were made from this table, removes the files of the very version that they were made from. At any
     * other, an append in between would be lost or doubled.
     */
    public Effect overwrite(Overwrite.Scope scope) {
        Read read = read().orElse(null);
        if (read != null && read.oldest() != read.newest() && isolation.readVersion() == null) {
            throw LedgerlineException.conflict(
                    "These rows were made from both version " + read.oldest() + " and version " + read.newest() + " of "
                            + table.name() + ", so what was written in between would be lost or doubled. Nothing was"
                            + " committed. Make them again from one version.",
                    read.newest());
        }
        TableRef version = read == null ? table.ref() : table.ref().at(read.newest());
        FileSelection files = filesOf(
                version, new Conditions(table.layout()).toSql(scope.planned().toArray(Filter[]::new)));
        requireVersionIfSerializable();
        takenOut(version).requireUnwritten(files.where());
        requireNoneLeftOut(files, RunningStatement.columnsWithValuesToKeep(version));
        EarlierRows earlier = earlierRows(version);
        if (read != null) {
            earlier.requireUnchanged();
        }
        earlier.requireComplete(files).letThrough();
        return checked(Effect.replacing(Effect.OVERWRITE, files, scope.partitions(), true), read);
    }

    /** A DELETE of whole files. */
    public Effect remove(Predicate[] predicates) {
        FileSelection files = filesOf(table.ref(), new Conditions(table.layout()).toSql(predicates));
        requireNoneLeftOut(files, RunningStatement.columnsWithValuesToKeep());
        return checked(Effect.replacing("delete", files, PartitionFilter.of(predicates, table.layout()), false), null);
    }

    /**
     * A MERGE, UPDATE or DELETE runs on the present rows. Appends since an earlier read can count as coming after it only
     * if it leaves them alone, or is a plain upsert, which sets its keys whoever has added them.
     *
     * @param files those that it rewrites, or null if it has scanned none and only inserts
     */
    public Effect rewrite(String operation, @Nullable FileSelection files) {
        TableRef target = table.ref();
        Read read = read().orElse(null);
        if (RunningStatement.changesUnmatchedRows()) {
            takenOut(target).requireUnwritten(files == null ? null : files.where());
            if (files != null) {
                requireNoneLeftOut(files, RunningStatement.columnsWithValuesToKeep(target));
            }
        }
        EarlierRows earlier = earlierRows(target).requireUnchanged();
        boolean goesByKeys = read == null && RunningStatement.touchesOnlyEqualKeys();
        if (!goesByKeys || !operation.equals("delete")) {
            earlier.requireUnrevised(
                    files == null || RunningStatement.insertsUnmatchedRows() ? FileGroups.ALL : files.groups());
        }
        if (files != null && isolation.followsEarlierReads()) {
            // A source that holds two versions can pick out the rows between them, so its upsert is not plain.
            Long upsertFrom =
                    RunningStatement.onlyUpdatesAndInserts() ? Long.valueOf(read == null ? 0 : read.newest()) : null;
            if (read != null && (upsertFrom == null || read.oldest() < upsertFrom)) {
                requireUnreached(files, read.oldest());
            }
            earlier.requireUnreached(files, upsertFrom, goesByKeys);
            requireNoneLeftOut(files, RunningStatement.columnsWithValuesToKeep());
        }
        earlier.letThrough();
        if (read == null && files != null && earlier.mayExist()) {
            read = Read.of(files).byKeys(null);
        }
        return checked(
                files == null
                        ? Effect.append().alsoReading(new Read(target.version(), target.version(), null))
                        : Effect.replacing(
                                operation, files, PartitionFilter.ALL, RunningStatement.insertsUnmatchedRows()),
                read);
    }

    /** The same by deletion vectors. Others may delete any other row meanwhile, unless the outcome could depend on it. */
    public Effect mark(String operation, @Nullable FileSelection files) {
        boolean readsOtherRows = read().isPresent()
                || isolation.readVersion() != null
                || earlierRows(table.ref()).mayExist()
                || (RunningStatement.changesUnmatchedRows()
                        && takenOut(table.ref()).mayExist())
                || RunningStatement.mayRelyOnUnchangedRows();
        return rewrite(operation, files).marking(readsOtherRows ? Effect.Marks.BY_FILE : Effect.Marks.BY_ROW);
    }

    /** For a statement that keeps, of {@code files}, only the rows with listed values in these columns. */
    private void requireNoneLeftOut(FileSelection files, Set<String> columns) {
        if (isolation.followsEarlierReads()) {
            EarlierRows.behindListOfValuesToKeep(files.table(), columns).requireUnreached(files, null, false);
        }
    }

    private void requireUnreached(FileSelection files, long since) {
        TableRef target = files.table();
        if (!Changes.since(since, target, commit -> true).isEmpty()
                && Changes.withRearrangements(since, target, commit -> true).mayTouch(files.where(), files.groups())) {
            throw LedgerlineException.conflict(
                    "This statement would rewrite rows that were written after version " + since + " of "
                            + target.name() + ", so its read of that version is out of date. Nothing was committed. "
                            + remedy(),
                    target.version());
        }
    }

    /** What the statement's queries have read of the table, apart from the files that it rewrites. */
    private Optional<Read> read() {
        TableRef target = table.ref();
        Optional<Read> all = RunningStatement.read(target);
        if (isolation.followsEarlierReads()) {
            return all;
        }
        // The program answers for the age of its earlier rows. With a version, they still show which files it has read.
        Optional<Read> scan = RunningStatement.scanned(target);
        Read versions = scan.orElse(new Read(target.version(), target.version(), null));
        return all.filter(unused -> scan.isPresent() || isolation.readVersion() != null)
                .map(read -> new Read(versions.oldest(), versions.newest(), read.where()));
    }

    private EarlierRows earlierRows(TableRef version) {
        return isolation.followsEarlierReads() ? EarlierRows.behindSources(version) : EarlierRows.none(version);
    }

    /** Whether nothing tells how old the statement's rows are: it states no version, and has a source besides its target. */
    private boolean isUndated() {
        return isolation.followsEarlierReads() && !RunningStatement.readsOnly(table.ref());
    }

    private EarlierRows takenOut(TableRef version) {
        return isUndated() ? EarlierRows.takenOut(version) : EarlierRows.none(version);
    }

    /** Its rows may be another program's copy. This is no conflict, since a retry would fare no better. */
    private void requireVersionIfSerializable() {
        if (Isolation.isSerializable(table) && isUndated()) {
            throw LedgerlineException.badRequest(table.name() + " is serializable, so an overwrite from other sources"
                    + " must state the version that its rows were made from. Nothing was committed. If they were not"
                    + " made from the table, " + Isolation.howToState("none", table.ref())
                    + ". Otherwise give that version in place of none.");
        }
    }

    private static FileSelection filesOf(TableRef version, @Nullable String where) {
        return FileSelection.plan(version, where, CaseInsensitiveStringMap.empty());
    }

    private Effect checked(Effect effect, @Nullable Read read) {
        Effect all = read == null ? effect : effect.alsoReading(read);
        Long stated = isolation.readVersion();
        if (stated != null) {
            Read own = all.read();
            return all.alsoReading(new Read(stated, stated, own == null ? null : own.where()))
                    .checked(true, "Read " + table.name() + " again, and state that version as the readVersion.");
        }
        boolean isEarlier = read != null
                && (read.oldest() < table.ref().version()
                        || RunningStatement.scanned(table.ref(), CachedQueries::pins)
                                .isPresent());
        return all.checked(isolation.isSerializable(), isEarlier ? remedy() : "");
    }

    /** For a statement that has changed nothing, and so has no commit for the coordinator to check. */
    public void requireStatedVersion(Effect effect) {
        Long stated = isolation.readVersion();
        Read read = effect.read();
        if (stated != null
                && read != null
                && Changes.since(stated, table.ref(), commit -> true).mayTouch(read.where(), FileGroups.ALL)) {
            throw LedgerlineException.conflict(
                    "What this statement reads of " + table.name() + " has changed since version " + stated
                            + ". Nothing was committed. " + effect.remedy(),
                    table.ref().version());
        }
    }

    private String remedy() {
        return "Make its checkpoint, cache or RDD anew, or read the table in the statement itself. To take those rows as"
                + " plain values, " + Isolation.howToState("none", table.ref()) + ".";
    }
}
