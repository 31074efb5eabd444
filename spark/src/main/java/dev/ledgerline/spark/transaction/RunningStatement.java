package dev.ledgerline.spark.transaction;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.transaction.provenance.Places;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import dev.ledgerline.spark.transaction.provenance.Scans;
import dev.ledgerline.spark.transaction.provenance.ValueLists;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.AlterTableCommand;
import org.apache.spark.sql.catalyst.plans.logical.DropTable;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;

/** The statement that this thread of the driver is running. Spark tells a write nothing of where its rows came from. */
public final class RunningStatement {
    private RunningStatement() {}

    public static Optional<QueryExecution> find() {
        return execution(SQLExecution.EXECUTION_ID_KEY());
    }

    /** Tells any thread whether the statement that this one is running, if any, still runs. */
    static Optional<BooleanSupplier> lifetime() {
        return Optional.ofNullable(
                        SparkSession.active().sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY()))
                .map(id -> () -> SQLExecution.getQueryExecution(Long.parseLong(id)) != null);
    }

    private static Optional<QueryExecution> execution(String property) {
        return Optional.ofNullable(SparkSession.active().sparkContext().getLocalProperty(property))
                .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)));
    }

    /** The versions of {@code table} that the statement's own plan reads, apart from time travel and what it rewrites. */
    public static Optional<Read> scanned(TableRef table) {
        return scanned(table, source -> true);
    }

    public static Optional<Read> scanned(TableRef table, Predicate<LedgerlineTable> counts) {
        return Trees.nodes(find().orElseThrow().normalized(), DataSourceV2Relation.class).stream()
                .flatMap(relation -> relation.table() instanceof LedgerlineTable source && counts.test(source)
                        ? Stream.of(source.ref())
                        : null)
                .filter(source -> source.isSameTable(table) && !source.isTimeTravel())
                .map(source -> new Read(source.version(), source.version(), null))
                .reduce(Read::and);
    }

    /** The code of a foreachBatch runs inside its batch's execution. */
    public static boolean isNoneOrABatch() {
        return find().map(IncrementalExecution.class::isInstance).orElse(true);
    }

    public static boolean isAlter() {
        return find().filter(statement -> statement.analyzed() instanceof AlterTableCommand)
                .isPresent();
    }

    public static boolean isDrop() {
        return find().filter(statement -> statement.analyzed() instanceof DropTable)
                .isPresent();
    }

    /** Whether it is a MERGE that inserts, and has neither DELETE nor WHEN NOT MATCHED BY SOURCE. */
    static boolean onlyUpdatesAndInserts() {
        return insertsUnmatchedRows()
                && Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                        .allMatch(merge -> merge.matchedInstructions().forall(RunningStatement::keepsItsRow)
                                && merge.notMatchedBySourceInstructions().forall(RunningStatement::isCopy));
    }

    private static boolean keepsItsRow(MergeRows.Instruction clause) {
        return clause instanceof MergeRows.Keep keep && !(keep.context() instanceof MergeRows.Delete$);
    }

    static boolean changesUnmatchedRows() {
        return Trees.nodes(find().orElseThrow().normalized(), RowLevelWrite.class).stream()
                .anyMatch(RunningStatement::changesUnmatchedRows);
    }

    /** Whether it is a MERGE with WHEN NOT MATCHED BY SOURCE. */
    public static boolean changesUnmatchedRows(RowLevelWrite write) {
        return Trees.nodes(write.query(), MergeRows.class).stream()
                .anyMatch(merge -> !merge.notMatchedBySourceInstructions().forall(RunningStatement::isCopy));
    }

    /** Whether it is a MERGE in which a row that stays as it is can keep another from being inserted. */
    static boolean mayRelyOnUnchangedRows() {
        return Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                .anyMatch(merge -> merge.notMatchedInstructions().nonEmpty()
                        && !merge.matchedInstructions()
                                .exists(clause -> clause.condition().equals(Literal.TrueLiteral())));
    }

    /** Spark lists its copying of untouched rows as a clause. */
    private static boolean isCopy(MergeRows.Instruction clause) {
        return clause instanceof MergeRows.Keep keep && keep.context() instanceof MergeRows.Copy$;
    }

    /**
     * Whether it is a rewrite that changes only rows which equal a row of its source or subquery in some column.
     */
    static boolean touchesOnlyEqualKeys() {
        return Trees.nodes(find().orElseThrow().normalized(), RowLevelWrite.class).stream()
                .anyMatch(write -> requiresEqualKeys(write.condition()) && !changesUnmatchedRows(write));
    }

    private static boolean requiresEqualKeys(Expression condition) {
        if (condition instanceof And both) {
            return requiresEqualKeys(both.left()) || requiresEqualKeys(both.right());
        }
        return condition instanceof InSubquery
                || ((condition instanceof EqualTo || condition instanceof EqualNullSafe)
                        && condition.children().forall(side -> side.references().nonEmpty()));
    }

    /** The columns that the condition of a rewrite tests by NOT IN with a list. */
    static Set<String> columnsWithValuesToKeep() {
        return find().stream()
                .flatMap(statement -> Trees.nodes(statement.normalized(), RowLevelWrite.class).stream())
                .flatMap(write -> ValueLists.sparedBy(write.condition()))
                .collect(Collectors.toSet());
    }

    /** The columns by which its queries keep only the rows of {@code table} that are IN a list. */
    static Set<String> columnsWithValuesToKeep(TableRef table) {
        return sources(table)
                .flatMap(source -> source instanceof Source.Listed listed ? Stream.of(listed.column()) : null)
                .collect(Collectors.toSet());
    }

    /** Whether it is a MERGE that rewrites files and has WHEN NOT MATCHED THEN INSERT. */
    static boolean insertsUnmatchedRows() {
        return Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                .anyMatch(merge -> merge.notMatchedInstructions().nonEmpty());
    }

    /**
     * What the statement's queries read of {@code table}, apart from time travel and from the files that it rewrites.
     * Spark loads a source anew just before it runs, or takes it from its cache, so that may be at a later or an earlier
     * version than the target's.
     */
    static Optional<Read> read(TableRef table) {
        return Read.among(table, sources(table))
                .map(read -> new Read(read.oldest(), read.newest(), Scans.where(find().orElseThrow(), table)));
    }

    /** Whether this part of the statement has rows of {@code table}, by any way that Spark traces. */
    public static boolean isReadBy(QueryExecution part, TableRef table) {
        return Read.among(table, Provenance.of(part, table).stream()).isPresent()
                || readByItsBatch(table).isPresent();
    }

    /** Whether some of its rows may be there because {@code table} lacked them. */
    static boolean mayRestOnAbsence(TableRef table) {
        return sources(table).toList().containsAll(EnumSet.allOf(Source.Step.class));
    }

    /** What the micro-batch whose rows it writes has read of {@code table}. */
    static Optional<Read> readByItsBatch(TableRef table) {
        return feedingBatch(find().orElseThrow())
                .flatMap(batch -> Read.among(table, Provenance.of(batch, table).stream()));
    }

    /** Whether all its rows come from {@code table}, by its own scan or by a checkpoint, cache or RDD. */
    static boolean readsOnly(TableRef table) {
        List<Source> sources = sources(table).toList();
        return Read.among(table, sources.stream()).isPresent()
                && sources.stream()
                        .allMatch(source -> source instanceof Source.Step
                                || source instanceof Source.Listed
                                || source.equals(Places.of(table))
                                || (source instanceof TableRef read && read.isSameTable(table))
                                || (source instanceof Source.Untraced rows && rows.way() == Source.Way.RDD));
    }

    private static Stream<Source> sources(TableRef table) {
        return queries().flatMap(query -> Provenance.of(query, table).stream());
    }

    private static Stream<QueryExecution> queries() {
        QueryExecution statement = find().orElseThrow();
        return Stream.concat(Stream.of(statement), feedingBatch(statement).stream());
    }

    /** The folders and tables that its rows come from, apart from {@code table}. */
    static List<Source.Stored> placesBesides(TableRef table) {
        return Source.Stored.among(sources(table).toList()).stream()
                .filter(place -> !place.equals(Places.of(table)))
                .toList();
    }

    /**
     * The statement's rows of unknown origin. What a batch's RDD has read is known from its stream, but if that reads the
     * table, so has an earlier batch that the program may have kept.
     */
    public static List<Source.Untraced> untraced(TableRef table) {
        QueryExecution statement = find().orElseThrow();
        boolean areRddsKnown =
                feedingBatch(statement).isPresent() && readByItsBatch(table).isEmpty();
        return Provenance.of(statement, table).stream()
                .flatMap(source -> source instanceof Source.Untraced rows ? Stream.of(rows) : null)
                .filter(rows -> !areRddsKnown || rows.way() != Source.Way.RDD)
                .toList();
    }

    /**
     * The micro-batch whose {@code foreachBatch} runs the statement. Its rows come as an RDD, whose lineage leaves out
     * what was broadcast, so it counts as the source of any RDD.
     */
    private static Optional<IncrementalExecution> feedingBatch(QueryExecution statement) {
        return enclosingBatch().filter(batch -> Provenance.readsRdds(statement));
    }

    public static Optional<IncrementalExecution> enclosingBatch() {
        return execution(SQLExecution.EXECUTION_ROOT_ID_KEY())
                .filter(IncrementalExecution.class::isInstance)
                .map(IncrementalExecution.class::cast);
    }
}
