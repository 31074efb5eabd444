package dev.ledgerline.spark;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.spark.dml.DeleteTarget;
import dev.ledgerline.spark.dml.InsertOnlyMerge;
import dev.ledgerline.spark.dml.Marking;
import dev.ledgerline.spark.dml.Replanning;
import dev.ledgerline.spark.dml.Rewrite;
import dev.ledgerline.spark.scan.Conditions;
import dev.ledgerline.spark.scan.FileColumns;
import dev.ledgerline.spark.scan.PlanBuilder;
import dev.ledgerline.spark.stream.MicroBatch;
import dev.ledgerline.spark.transaction.Holds;
import dev.ledgerline.spark.transaction.Read;
import dev.ledgerline.spark.transaction.RunningStatement;
import dev.ledgerline.spark.transaction.Transaction;
import dev.ledgerline.spark.write.Commit;
import dev.ledgerline.spark.write.Effect;
import dev.ledgerline.spark.write.LedgerlineWrite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsDeleteV2;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsRowLevelOperations;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperationBuilder;
import org.apache.spark.sql.connector.write.RowLevelOperationInfo;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** A table at the version that was current when Spark loaded it, so all scans of one statement see the same files. */
public final class LedgerlineTable
        implements SupportsRead, SupportsWrite, SupportsRowLevelOperations, SupportsDeleteV2, SupportsMetadataColumns {

    enum Purpose {
        READ,
        TIME_TRAVEL,
        WRITE
    }

    private final TableRef ref;
    private final ColumnLayout layout;
    private final ColumnLayout layoutInPlans;
    private final TableDefinition definition;
    private final long likelyFiles;
    private final boolean isMoved;
    private final @Nullable String keys;
    private volatile @Nullable InsertOnlyMerge insertOnlyMerge;
    private volatile Purpose purpose;
    private volatile boolean isWritten;
    private volatile boolean isStreamChecked;
    private volatile long newestAtLoad;

    LedgerlineTable(Cluster cluster, String name, TableInfo info, Purpose purpose) {
        this.ref = new TableRef(
                cluster,
                name,
                info.id(),
                info.location(),
                info.logLocation(),
                info.version(),
                purpose == Purpose.TIME_TRAVEL);
        this.layout = ColumnLayout.of(info);
        this.layoutInPlans = layout;
        this.definition = info.definition();
        this.likelyFiles = info.liveFiles();
        this.isMoved = false;
        this.keys = null;
        this.purpose = purpose;
    }

    private LedgerlineTable(LedgerlineTable loaded, long version, ColumnLayout layoutInPlans, @Nullable String keys) {
        this.ref = loaded.ref.at(version);
        this.layout = loaded.layout;
        this.layoutInPlans = layoutInPlans;
        this.keys = keys;
        this.definition = loaded.definition;
        this.likelyFiles = loaded.likelyFiles;
        this.isMoved = true;
        this.purpose = loaded.purpose;
    }

    /** The same columns over the files of another version. */
    public LedgerlineTable withFilesOf(long version) {
        TableInfo other = ref.client().describe(At.version(version));
        if (other.definition().revision() != definition.revision()) {
            throw LedgerlineException.conflict(
                    "The columns of %s were changed between versions %d and %d, both of which this statement uses. Nothing was written. Read the table again."
                            .formatted(ref.name(), ref.version(), version),
                    Math.max(ref.version(), version));
        }
        return new LedgerlineTable(this, version, ColumnLayout.of(other), keys);
    }

    /** The same without the files that a condition of {@code MergeKeys} rules out. */
    public LedgerlineTable withKeys(@Nullable String condition) {
        return new LedgerlineTable(this, ref.version(), layoutInPlans, condition);
    }

    public @Nullable String keys() {
        return keys;
    }

    public Optional<InsertOnlyMerge> insertOnlyMerge() {
        return Optional.ofNullable(insertOnlyMerge);
    }

    /** A statement's target equals a source that reads the same version. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isItself(Object other) {
        return this == other;
    }

    /** The columns that a plan at its version may test. */
    public ColumnLayout layoutInPlans() {
        return layoutInPlans;
    }

    /** For time travel. */
    LedgerlineTable chosenAt(long newestVersion) {
        newestAtLoad = newestVersion;
        return this;
    }

    /** A program that names a version leaves out on purpose what had come since, but not what comes afterwards. */
    public TableRef asKnownToProgram() {
        return ref.at(Math.max(ref.version(), newestAtLoad));
    }

    public TableRef ref() {
        return ref;
    }

    /** Whether a statement has loaded it to write to it. */
    public boolean isTarget() {
        return purpose == Purpose.WRITE;
    }

    public void markTarget() {
        purpose = Purpose.WRITE;
    }

    public void markWritten() {
        isWritten = true;
    }

    /** Whether the statement that loaded it has made a commit. */
    public boolean isWritten() {
        return isWritten;
    }

    /** As many as it had when it was loaded. */
    public long likelyFiles() {
        return likelyFiles;
    }

    public TableDefinition definition() {
        return definition;
    }

    public ColumnLayout layout() {
        return layout;
    }

    @Override
    public String name() {
        return ref.name();
    }

    /**
     * Spark lets a cache or an old frame stand for a table of the same id, and matches their columns by name. After a
     * rename or a drop, a name may mean another column.
     */
    @Override
    public String id() {
        return definition.revision() == 0 ? ref.id() : ref.id() + " after column change " + definition.revision();
    }

    /**
     * Spark loads a table that has a version anew before it runs a plan, which keeps views and old data frames current.
     * The target of a write has none, since what the statement reads must be what its commit is checked against.
     */
    @Override
    public @Nullable String version() {
        return isTarget() ? null : Long.toString(ref.version());
    }

    /** Spark loads a table anew for each query, and uses a cached frame only if the tables are equal. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LedgerlineTable table && ref.equals(table.ref) && Objects.equals(keys, table.keys);
    }

    @Override
    public int hashCode() {
        return ref.hashCode();
    }

    /** This is all that a stream's own thread asks of its sink before it cuts a batch. */
    @Override
    public Column[] columns() {
        isStreamChecked = isStreamChecked || MicroBatch.checkStartOfStream(this);
        return CatalogV2Util.structTypeToV2Columns(layout.schema());
    }

    @Override
    public Transform[] partitioning() {
        return layout.partitionBy().stream()
                .map(name -> Expressions.identity(quoted(name)))
                .toArray(Transform[]::new);
    }

    /** A column's name as Spark's expression factories parse it. */
    public static String quoted(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    @Override
    public Map<String, String> properties() {
        Map<String, String> all = new HashMap<>(Definitions.properties(definition));
        all.put(Definitions.CURRENT_VERSION, Long.toString(ref.version()));
        return all;
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(
                TableCapability.BATCH_READ,
                TableCapability.MICRO_BATCH_READ,
                TableCapability.BATCH_WRITE,
                TableCapability.STREAMING_WRITE,
                TableCapability.TRUNCATE,
                TableCapability.OVERWRITE_BY_FILTER,
                TableCapability.OVERWRITE_DYNAMIC,
                TableCapability.AUTOMATIC_SCHEMA_EVOLUTION);
    }

    @Override
    public MetadataColumn[] metadataColumns() {
        return FileColumns.of(layout).all();
    }

    /**
     * A MERGE that only inserts scans its target, which Spark does not load anew as it does the source. Rows that only a
     * newer source has of this table would be inserted again. A rewrite has chosen its version, and must find its files there.
     */
    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        // Spark itself would fail on most views, with an internal error.
        DeleteTarget.requireWhole(this);

        if (isTarget() && !isMoved && insertOnlyMerge == null) {
            insertOnlyMerge = RunningStatement.find()
                    .map(statement -> new InsertOnlyMerge(statement, this))
                    .orElse(null);
        }
        long newest = isTarget() && !isMoved && RunningStatement.find().isPresent()
                ? RunningStatement.scanned(ref).map(Read::newest).orElse(ref.version())
                : ref.version();
        return new PlanBuilder(newest > ref.version() ? withFilesOf(newest) : this, options, null);
    }

    @Override
    public LedgerlineWrite newWriteBuilder(LogicalWriteInfo info) {
        requirePresent();
        return new LedgerlineWrite(this, info, Transaction::append);
    }

    @Override
    public RowLevelOperationBuilder newRowLevelOperationBuilder(RowLevelOperationInfo info) {
        requirePresent();
        // Spark loads a target as if to read it when it has added columns, or reaches it through a view.
        markTarget();
        Replanning.install();
        return () -> definition.writesDeletionVectors()
                ? new Marking(this, info.command())
                : new Rewrite(this, info.command());
    }

    @Override
    public boolean canDeleteWhere(Predicate[] predicates) {
        return new Conditions(layout).selectWholeFiles(predicates);
    }

    @Override
    public void deleteWhere(Predicate[] predicates) {
        requirePresent();
        DeleteTarget.requireWhole(this);
        long held = Holds.take(this);
        LedgerlineTable target = held == ref.version() ? this : withFilesOf(held);
        Transaction transaction = Transaction.on(target, CaseInsensitiveStringMap.empty());
        Effect effect = transaction.remove(predicates);
        if (!new Commit(target.ref, effect, List.of()).apply(CommitOptions.NONE)) {
            transaction.requireStatedVersion(effect);
        }
    }

    private void requirePresent() {
        if (ref.isTimeTravel()) {
            throw LedgerlineException.badRequest("This is a view of version " + ref.version() + " of " + name()
                    + ", which cannot be changed. Nothing was written. Name the table itself.");
        }
    }
}
