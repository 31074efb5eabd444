package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.AttributeSet$;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsRuntimeV2Filtering;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** MERGE, UPDATE or DELETE, done by writing anew the files that hold a matching row. */
final class Rewrite implements RowLevelOperation {
    private final LedgerlineTable table;
    private final Command command;
    private final NamedReference[] groupColumn;
    private volatile @Nullable PlanScan scan;
    private volatile @Nullable FixedSources sources;

    /** The statement over its fixed sources, while Spark has yet to start on it. */
    private final AtomicReference<@Nullable LogicalPlan> fixedPlan = new AtomicReference<>();

    private volatile boolean narrows = true;

    Rewrite(LedgerlineTable table, Command command) {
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
        return groupColumn;
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        if (sources == null) {
            RunningStatement.find().ifPresent(this::fixSources);
        }
        return new PlanBuilder(table, options, this);
    }

    private void fixSources(QueryExecution statement) {
        for (ReplaceData write : Trees.nodes(statement.normalized(), ReplaceData.class)) {
            if (equals(write.operation())) {
                FixedSources fixed = new FixedSources(statement.sparkSession(), this);
                LogicalPlan plan = fixed.fix(statement.withCachedData().clone());
                fixedPlan.set(fixed.keepsRows() ? plan : null);
                // Spark pads a CHAR column above the scan, and then cannot find it when it chooses the files.
                narrows = fixed.copiesAgree()
                        && write.groupFilterCondition()
                                .forall(test -> test.references().subsetOf(scanned(write)));
                sources = fixed;
            }
        }
    }

    private static AttributeSet scanned(ReplaceData write) {
        return Trees.nodes(write.query(), LeafNode.class).stream()
                .map(leaf -> ((LogicalPlan) leaf).outputSet())
                .reduce(AttributeSet$.MODULE$.empty(), AttributeSet::$plus$plus);
    }

    /** Present once, if Spark must plan the statement again. */
    Optional<LogicalPlan> takeFixedPlan() {
        Optional<LogicalPlan> plan = Optional.ofNullable(fixedPlan.getAndSet(null));
        plan.ifPresent(unused -> scan = null);
        return plan;
    }

    Scan scanOf(FileSelection files, ReadColumns columns) {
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
    private Effect effect() {
        PlanScan read = scan;
        FixedSources fixed = sources;
        if (fixed != null) {
            fixed.release();
        }
        if (fixedPlan.get() != null || (read != null && fixed == null)) {
            throw LedgerlineException.badRequest("Spark ran this statement without the optimizer rule "
                    + Replanning.class.getName() + ", so its source may have varied. Nothing was committed.");
        }
        Effect own = read == null ? withoutScan() : replacing(read.files());
        return RunningStatement.read(table.ref()).map(own::alsoReading).orElse(own);
    }

    /** Spark plans no scan if it sees that no row would come out. What a DELETE puts out are the rows that stay. */
    private Effect withoutScan() {
        return command == Command.DELETE
                ? replacing(FileSelection.plan(table.ref(), null, CaseInsensitiveStringMap.empty()))
                : Effect.appendAfterReading(table.ref().version());
    }

    private Effect replacing(FileSelection files) {
        return Effect.replacing(command.name().toLowerCase(Locale.ROOT), files, PartitionFilter.ALL);
    }

    /** Reads all rows of its files, since they will be removed. Spark first tells it which groups hold a match. */
    private static final class WholeFiles extends PlanScan implements SupportsRuntimeV2Filtering {
        private final NamedReference[] groupColumn;

        WholeFiles(FileSelection files, ReadColumns columns, NamedReference[] groupColumn) {
            super(files, columns, new Filter[0]);
            this.groupColumn = groupColumn;
        }

        @Override
        boolean rewritesFiles() {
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
