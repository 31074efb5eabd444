package dev.ledgerline.spark.dml;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.FileColumns;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PlanBuilder;
import dev.ledgerline.spark.scan.PlanScan;
import dev.ledgerline.spark.scan.Pushed;
import dev.ledgerline.spark.scan.ReadColumns;
import dev.ledgerline.spark.transaction.Holds;
import dev.ledgerline.spark.transaction.RunningStatement;
import dev.ledgerline.spark.transaction.Transaction;
import dev.ledgerline.spark.write.Effect;
import dev.ledgerline.spark.write.LedgerlineWrite;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsRuntimeV2Filtering;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** MERGE, UPDATE or DELETE, done by writing anew the files that hold a matching row. */
public class Rewrite implements RowLevelOperation {
    /** Spark adds columns of these names to a rewrite's rows, and takes a table's own for them. */
    private static final Set<String> SPARKS_COLUMNS =
            Set.of("__row_operation", "__row_id", "__row_from_source", "__row_from_target");

    private volatile LedgerlineTable table;
    private final Command command;
    private final NamedReference[] groupColumn;
    private volatile @Nullable PlanScan scan;
    private volatile @Nullable FixedSources sources;

    /** The statement over its fixed sources, while Spark has yet to start on it. */
    private final AtomicReference<@Nullable LogicalPlan> fixedPlan = new AtomicReference<>();

    private volatile boolean narrows = true;

    public Rewrite(LedgerlineTable table, Command command) {
        for (String column : table.layout().schema().fieldNames()) {
            if (SPARKS_COLUMNS.contains(column.toLowerCase(Locale.ROOT))) {
                throw LedgerlineException.badRequest("Spark cannot rewrite a table with a column named '" + column
                        + "', since it uses that name itself. Use 'ledgerline merge' or 'ledgerline delete'.");
            }
        }
        this.table = table;
        this.command = command;
        this.groupColumn = new NamedReference[] {
            Expressions.column(FileColumns.of(table.layout()).group())
        };
    }

    @Override
    public Command command() {
        return command;
    }

    @Override
    public NamedReference[] requiredMetadataAttributes() {
        // A condition can name only the hidden columns that are asked for here.
        return new NamedReference[] {
            Expressions.column(FileColumns.of(table.layout()).file()), groupColumn[0]
        };
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        Options.requireForWrite(options);
        if (sources == null) {
            RunningStatement.find().ifPresent(this::fixSources);
        }
        return new PlanBuilder(table, options, this);
    }

    private void fixSources(QueryExecution statement) {
        for (RowLevelWrite write : Trees.nodes(statement.normalized(), RowLevelWrite.class)) {
            if (equals(write.operation())) {
                long version = TargetVersion.choose(table.ref(), Holds.take(table));
                FixedSources fixed = new FixedSources(statement.sparkSession(), command);
                LogicalPlan plan = fixed.fix(statement.withCachedData().clone(), this);
                LedgerlineTable loaded = table;
                LedgerlineTable atVersion = version == loaded.ref().version() ? loaded : loaded.withFilesOf(version);
                if (version > loaded.ref().version()
                        && !atVersion
                                .layoutInPlans()
                                .schema()
                                .equals(loaded.layout().schema())) {
                    fixed.release();
                    throw LedgerlineException.conflict(
                            loaded.name()
                                    + " has gained a column since this statement began, whose values it would lose. Nothing was written. Run it again.",
                            version);
                }
                String keys = keysOf(statement, plan, atVersion);
                table = keys == null ? atVersion : atVersion.withKeys(keys);
                boolean moves = !table.equals(loaded);
                if (moves) {
                    plan = TargetVersion.retarget(plan, new RowLevelOperationTable(table, this));
                }
                fixedPlan.set(moves || fixed.keepsRows() ? plan : null);
                narrows = fixed.copiesAgree()
                        && write instanceof ReplaceData whole
                        && !whole.groupFilterCondition().exists(this::testsPaddedColumn);
                sources = fixed;
            }
        }
    }

    /** Spark chooses no files for a MERGE with WHEN NOT MATCHED BY SOURCE, which needs them all. */
    private @Nullable String keysOf(QueryExecution statement, LogicalPlan fixed, LedgerlineTable target) {
        for (RowLevelWrite write : Trees.nodes(fixed, RowLevelWrite.class)) {
            if (command == Command.MERGE
                    && equals(write.operation())
                    && (write instanceof ReplaceData whole
                            ? whole.groupFilterCondition().isDefined()
                            : !RunningStatement.changesUnmatchedRows(write))) {
                Join join = (Join) write.query().find(Join.class::isInstance).get();
                return MergeKeys.condition(
                        statement.sparkSession(), target, join.left(), join.right(), write.condition());
            }
        }
        return null;
    }

    /** Spark leaves out the padding of a CHAR column when it chooses the files. */
    private boolean testsPaddedColumn(org.apache.spark.sql.catalyst.expressions.Expression condition) {
        return Trees.list(condition.references().toSeq()).stream()
                .anyMatch(column -> table.layout().isPadded(column.name()));
    }

    /** Present once, if Spark must plan the statement again. */
    Optional<LogicalPlan> takeFixedPlan() {
        Optional<LogicalPlan> plan = Optional.ofNullable(fixedPlan.getAndSet(null));
        plan.ifPresent(unused -> scan = null);
        return plan;
    }

    final LedgerlineTable table() {
        return table;
    }

    /** What is pushed is of no use to a scan that must return every row of its files */
    public PlanScan scanOf(FileSelection files, ReadColumns columns, Pushed pushed) {
        PlanScan whole = new WholeFiles(
                files, columns, narrows && fixedPlan.get() == null ? groupColumn : new NamedReference[0]);
        scan = whole;
        return whole;
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new LedgerlineWrite(table, info, this::effect);
    }

    /** Asked at the commit, when Spark has narrowed the scan. */
    private Effect effect(Transaction transaction) {
        PlanScan read = scan;
        releaseSources(read != null);
        return transaction.rewrite(
                command.name().toLowerCase(Locale.ROOT), read == null ? withoutScan() : read.files());
    }

    final void releaseSources(boolean hasScanned) {
        FixedSources fixed = sources;
        if (fixed != null) {
            fixed.release();
        }
        if (fixedPlan.get() != null || (hasScanned && fixed == null)) {
            throw LedgerlineException.badRequest("Spark ran this statement without the optimizer rule "
                    + Replanning.class.getName() + ", so its source may have varied. Nothing was committed.");
        }
    }

    /** Spark plans no scan if it sees that no row would come out. What a DELETE puts out are the rows that stay. */
    private @Nullable FileSelection withoutScan() {
        return command == Command.DELETE
                ? FileSelection.plan(table.ref(), null, CaseInsensitiveStringMap.empty())
                : null;
    }

    /** Reads all rows of its files, since they will be removed. Spark first tells it which groups hold a match. */
    private static final class WholeFiles extends PlanScan implements SupportsRuntimeV2Filtering {
        private final NamedReference[] groupColumn;

        WholeFiles(FileSelection files, ReadColumns columns, NamedReference[] groupColumn) {
            super(files, columns, Pushed.NOTHING);
            this.groupColumn = groupColumn;
        }

        @Override
        public boolean rewritesFiles() {
            return true;
        }

        @Override
        public NamedReference[] filterAttributes() {
            return groupColumn;
        }

        @Override
        public void filter(Predicate[] predicates) {
            for (Predicate predicate : predicates) {
                Expression[] operands = predicate.children();
                if (predicate.name().equals("IN") && operands[0].equals(groupColumn[0])) {
                    narrowTo(Stream.of(operands).skip(1).mapToInt(group ->
                            (Integer) ((org.apache.spark.sql.connector.expressions.Literal<?>) group).value()));
                }
            }
        }
    }
}
