package dev.ledgerline.spark;

import java.util.Locale;
import java.util.stream.Stream;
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
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** MERGE, UPDATE or DELETE, done by writing anew the files that hold a matching row. */
final class Rewrite implements RowLevelOperation {
    private final LedgerlineTable table;
    private final Command command;
    private final NamedReference[] groupColumn;
    private volatile @Nullable PlanScan scan;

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
        return new PlanBuilder(table, options, this);
    }

    Scan scanOf(FileSelection files, ReadColumns columns) {
        PlanScan whole = new WholeFiles(files, columns, groupColumn);
        scan = whole;
        return whole;
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new LedgerlineWrite(table, info, this::effect);
    }

    /** Asked at the commit, when Spark has narrowed the scan. It plans no scan if the condition is never true. */
    private Effect effect() {
        PlanScan read = scan;
        return read == null
                ? Effect.appendAfterReading(table.ref().version())
                : Effect.replacing(command.name().toLowerCase(Locale.ROOT), read.files());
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
