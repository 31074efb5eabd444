package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineCatalog;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.write.Staged;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.CreateTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An analyzer rule that turns each spelling of a partial overwrite into one of Spark's two plans for it, as Delta Lake
 * reads them. Spark itself knows neither {@code replaceWhere} nor {@code partitionOverwriteMode} as a table's option, and
 * plans {@code saveAsTable} as REPLACE TABLE. An option that this rule leaves in place is refused by the write, and a
 * plan that it has missed by {@link SeenOverwrites}.
 */
public final class ResolveOverwrites extends Rule<LogicalPlan> {
    private static final TreeNodeTag<Boolean> SEEN = new TreeNodeTag<>("ledgerline.seen");

    /** Carries a condition through CREATE TABLE AS, to the append that Spark plans once the table is there. */
    private static final String CONDITION_OF_FIRST_ROWS = "replaceWhereInNewTable";

    private final SparkSession session;

    public ResolveOverwrites(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(LogicalPlan.class, step -> {
            LogicalPlan resolved = resolved(step);
            if (resolved instanceof V2WriteCommand) {
                resolved.setTagValue(SEEN, true);
            }
            return resolved;
        }));
    }

    static boolean hasSeen(LogicalPlan write) {
        return write.getTagValue(SEEN).isDefined();
    }

    private LogicalPlan resolved(LogicalPlan step) {
        if (step instanceof ReplaceTableAsSelect replace
                && replace.name() instanceof ResolvedIdentifier name
                && name.catalog() instanceof LedgerlineCatalog catalog) {
            return resolved(replace, catalog, name);
        } else if (step instanceof AppendData append
                && append.table() instanceof DataSourceV2Relation target
                && target.table() instanceof Staged.Creation creation
                && append.writeOptions().contains(CONDITION_OF_FIRST_ROWS)) {
            return replaceWhere(append, creation.table, Options.of(append.writeOptions()), CONDITION_OF_FIRST_ROWS);
        }
        return step instanceof OverwriteByExpression write && wouldChange(write) ? partial(write) : step;
    }

    private LogicalPlan resolved(ReplaceTableAsSelect replace, LedgerlineCatalog catalog, ResolvedIdentifier name) {
        CaseInsensitiveStringMap options = Options.of(replace.writeOptions());
        String condition = options.get(Options.REPLACE_WHERE);
        if (condition == null && !Options.overwritesDynamically(options)) {
            return replace;
        }
        Optional<LedgerlineTable> found = catalog.findToOverwrite(name.identifier());
        boolean isPartitioned = found.map(table -> !table.layout().partitionBy().isEmpty())
                .orElse(replace.partitioning().nonEmpty());
        if (!Replacements.isPartial(replace, name, isPartitioned)) {
            return replace;
        } else if (found.isEmpty()) {
            Map<String, String> others = without(options, Options.REPLACE_WHERE);
            // Should another job create the table meanwhile, this one must not replace all of it.
            return replace.orCreate()
                    ? new CreateTableAsSelect(
                            name,
                            replace.partitioning(),
                            replace.query(),
                            replace.tableSpec(),
                            condition == null ? others : others.updated(CONDITION_OF_FIRST_ROWS, condition),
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

    /** Whether its plan replaces the whole table, although the program has asked for a part. */
    static boolean wouldChange(OverwriteByExpression write) {
        if (!(write.table() instanceof DataSourceV2Relation target
                && target.table() instanceof LedgerlineTable table
                && write.deleteExpr().equals(Literal.TrueLiteral()))) {
            return false;
        }
        CaseInsensitiveStringMap options = Options.of(write, target);
        return options.containsKey(Options.REPLACE_WHERE)
                || (Options.overwritesDynamically(options)
                        && !table.layout().partitionBy().isEmpty());
    }

    private LogicalPlan partial(OverwriteByExpression write) {
        DataSourceV2Relation target = (DataSourceV2Relation) write.table();
        CaseInsensitiveStringMap options = Options.of(write, target);
        return options.containsKey(Options.REPLACE_WHERE)
                ? replaceWhere(write, (LedgerlineTable) target.table(), options, Options.REPLACE_WHERE)
                : new OverwritePartitionsDynamic(
                        target, write.query(), write.writeOptions(), write.isByName(), Option.empty());
    }

    /** @param option the one that has the condition */
    private LogicalPlan replaceWhere(
            V2WriteCommand write, LedgerlineTable table, CaseInsensitiveStringMap options, String option) {
        DataSourceV2Relation target = (DataSourceV2Relation) write.table();
        return new OverwriteByExpression(
                target.copy(
                        table,
                        target.output(),
                        target.catalog(),
                        target.identifier(),
                        CaseInsensitiveStringMap.empty(),
                        target.timeTravelSpec()),
                parsed(Objects.requireNonNull(options.get(option))),
                write.query(),
                without(options, option),
                write.isByName(),
                Option.empty(),
                Option.empty());
    }

    /** A condition goes before the session's mode. */
    private static Map<String, String> without(CaseInsensitiveStringMap options, String condition) {
        var others = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        others.putAll(options.asCaseSensitiveMap());
        others.remove(condition);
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
