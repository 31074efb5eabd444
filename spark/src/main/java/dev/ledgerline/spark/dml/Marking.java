package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.scan.FileColumns;
import dev.ledgerline.spark.scan.FileGroups;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PlanScan;
import dev.ledgerline.spark.scan.Pushed;
import dev.ledgerline.spark.scan.ReadColumns;
import dev.ledgerline.spark.transaction.Transaction;
import dev.ledgerline.spark.write.Effect;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.write.DeltaWriteBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsDelta;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** MERGE, UPDATE or DELETE, done by deletion vectors. Only the rows that change are written. */
public final class Marking extends Rewrite implements SupportsDelta {
    private final FileColumns hidden;

    /** There are several if Spark copies the target to decorrelate a subquery. */
    private final List<FileSelection> scanned = new CopyOnWriteArrayList<>();

    public Marking(LedgerlineTable table, Command command) {
        super(table, command);
        hidden = FileColumns.of(table.layout());
    }

    @Override
    public NamedReference[] rowId() {
        return new NamedReference[] {
            Expressions.column(hidden.file()), Expressions.column(Objects.requireNonNull(hidden.position()))
        };
    }

    @Override
    Optional<LogicalPlan> takeFixedPlan() {
        Optional<LogicalPlan> plan = super.takeFixedPlan();
        plan.ifPresent(unused -> scanned.clear());
        return plan;
    }

    @Override
    public PlanScan scanOf(FileSelection files, ReadColumns columns, Pushed pushed) {
        scanned.add(files);
        return new PlanScan(files, columns, pushed) {
            @Override
            public boolean rewritesFiles() {
                return true;
            }
        };
    }

    @Override
    public DeltaWriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new MarkingWrite(table(), info, command(), this::effect);
    }

    /** @param paths those of the files that lose rows */
    private Effect effect(Transaction transaction, Set<String> paths) {
        releaseSources(!scanned.isEmpty());
        FileSelection files = scanned.stream()
                .reduce((one, other) -> one.equals(other)
                        ? one
                        : FileSelection.plan(one.table(), null, CaseInsensitiveStringMap.empty()))
                .map(read -> read.narrowedTo(paths.stream().mapToInt(FileGroups::groupOf)))
                .orElse(null);
        return transaction.mark(command().name().toLowerCase(Locale.ROOT), files);
    }
}
