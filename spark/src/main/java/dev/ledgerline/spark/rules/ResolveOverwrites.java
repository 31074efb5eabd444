package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineCatalog;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.CreateTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An analyzer rule that turns each spelling of a partial overwrite into one of Spark's two plans for it, as Delta Lake
 * reads them. Spark itself knows neither {@code replaceWhere} nor {@code partitionOverwriteMode} as a table's option, and
 * plans {@code saveAsTable} as REPLACE TABLE. An option that this rule leaves in place is refused by the write.
 */
public final class ResolveOverwrites extends Rule<LogicalPlan> {
    /** Whether the next REPLACE TABLE that this thread analyzes is a {@code saveAsTable}. Its plan does not tell. */
    private static final ThreadLocal<Boolean> IS_SAVE_AS_TABLE = ThreadLocal.withInitial(() -> false);

    private final SparkSession session;

    public ResolveOverwrites(SparkSession session) {
        this.session = session;
    }

    /** For a table that is loaded to be overwritten. Under Spark Connect, the writer is on the stack only now. */
    public static void noteCaller() {
        IS_SAVE_AS_TABLE.set(StackWalker.getInstance()
                .walk(calls -> calls.anyMatch(call -> call.getClassName().equals(DataFrameWriter.class.getName())
                        && call.getMethodName().equals("saveAsTableCommand"))));
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(LogicalPlan.class, step -> {
            if (step instanceof ReplaceTableAsSelect replace && replace.name() instanceof ResolvedIdentifier name) {
                boolean isSaveAsTable = IS_SAVE_AS_TABLE.get();
                IS_SAVE_AS_TABLE.remove();
                return name.catalog() instanceof LedgerlineCatalog catalog
                        ? resolved(replace, catalog, name, isSaveAsTable)
                        : step;
            }
            return step instanceof OverwriteByExpression write ? resolved(write) : step;
        }));
    }

    private LogicalPlan resolved(
            ReplaceTableAsSelect replace, LedgerlineCatalog catalog, ResolvedIdentifier name, boolean isSaveAsTable) {
        CaseInsensitiveStringMap options = Options.of(replace.writeOptions());
        boolean hasCondition = options.containsKey(Options.REPLACE_WHERE);
        // To Delta Lake, a new schema without partitionBy is a new, unpartitioned table.
        boolean isNewTable =
                Options.overwritesSchema(options) && replace.partitioning().isEmpty();
        if (!hasCondition && !(isSaveAsTable && !isNewTable && Options.overwritesDynamically(options))) {
            return replace;
        }
        Optional<LedgerlineTable> found = catalog.findToOverwrite(name.identifier());
        boolean isPartitioned = found.map(table -> !table.layout().partitionBy().isEmpty())
                .orElse(replace.partitioning().nonEmpty());
        if (!hasCondition && !isPartitioned) {
            return replace;
        } else if (found.isEmpty()) {
            // Should another job create the table meanwhile, this one must not replace all of it.
            return replace.orCreate()
                    ? new CreateTableAsSelect(
                            name,
                            replace.partitioning(),
                            replace.query(),
                            replace.tableSpec(),
                            withoutCondition(options),
                            false,
                            false)
                    : replace;
        }
        LedgerlineTable table = found.get();
        if (replace.tableSpec().properties().nonEmpty()
                || (replace.partitioning().nonEmpty()
                        && !Trees.list(replace.partitioning()).equals(List.of(table.partitioning())))) {
            throw LedgerlineException.badRequest("An overwrite of a part of " + table.name()
                    + " cannot change its partitioning or properties. Nothing was written. Leave them out.");
        }
        return resolved(OverwriteByExpression.byName(
                DataSourceV2Relation.create(table, Option.apply(catalog), Option.apply(name.identifier())),
                replace.query(),
                Literal.TrueLiteral(),
                replace.writeOptions()));
    }

    private LogicalPlan resolved(OverwriteByExpression write) {
        if (!(write.table() instanceof DataSourceV2Relation target
                && target.table() instanceof LedgerlineTable table
                && write.deleteExpr().equals(Literal.TrueLiteral()))) {
            return write;
        }
        CaseInsensitiveStringMap options = Options.of(write, target);
        String condition = options.get(Options.REPLACE_WHERE);
        if (condition != null) {
            return write.copy(
                    target.copy(
                            table,
                            target.output(),
                            target.catalog(),
                            target.identifier(),
                            CaseInsensitiveStringMap.empty(),
                            target.timeTravelSpec()),
                    parsed(condition),
                    write.query(),
                    withoutCondition(options),
                    write.isByName(),
                    write.write(),
                    write.analyzedQuery());
        }
        return Options.overwritesDynamically(options)
                        && !table.layout().partitionBy().isEmpty()
                ? new OverwritePartitionsDynamic(
                        target, write.query(), write.writeOptions(), write.isByName(), Option.empty())
                : write;
    }

    /** A condition goes before the session's mode. */
    private static Map<String, String> withoutCondition(CaseInsensitiveStringMap options) {
        var others = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        others.putAll(options.asCaseSensitiveMap());
        others.remove(Options.REPLACE_WHERE);
        others.putIfAbsent(Options.OVERWRITE_MODE, Options.STATIC);
        return Map.from(CollectionConverters.asScala(others));
    }

    private Expression parsed(String condition) {
        try {
            return session.sessionState().sqlParser().parseExpression(condition);
        } catch (ParseException e) {
            throw LedgerlineException.badRequest(
                    "The option " + Options.REPLACE_WHERE + " is no condition. Nothing was written. " + e.getMessage());
        }
    }
}
