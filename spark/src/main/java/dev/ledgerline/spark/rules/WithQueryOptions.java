package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedWith;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.jdk.javaapi.OptionConverters;

/**
 * An analyzer rule that refuses options on the name of a WITH query, as on a view. Spark drops them before any extension
 * sees the plan, so only the statement's text still has them.
 */
public final class WithQueryOptions extends Rule<LogicalPlan> {
    private static final Pattern WITH = Pattern.compile("\\bWITH\\b", Pattern.CASE_INSENSITIVE);

    private final SparkSession session;

    public WithQueryOptions(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        Trees.nodes(plan, LogicalPlan.class).stream()
                .filter(step -> !step.analyzed())
                .flatMap(step -> OptionConverters.toJava(step.origin().sqlText()).stream())
                .findFirst()
                .filter(text -> WITH.matcher(text).results().count() > 1 && StatedOptions.readsLedgerline(plan))
                .flatMap(this::parsed)
                .ifPresent(statement -> requireNone(statement, Set.of()));
        return plan;
    }

    /** Empty if the text is no statement, as a function's body may be. */
    private Optional<LogicalPlan> parsed(String text) {
        try {
            return Optional.of(session.sessionState().sqlParser().parsePlan(text));
        } catch (ParseException e) {
            return Optional.empty();
        }
    }

    private static void requireNone(LogicalPlan step, Set<String> outerQueries) {
        Set<String> queries = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        queries.addAll(outerQueries);
        if (step instanceof UnresolvedWith with) {
            for (var query : Trees.list(with.cteRelations())) {
                requireNone(query._2(), queries);
                queries.add(query._1());
            }
        } else if (step instanceof UnresolvedRelation named
                && named.multipartIdentifier().size() == 1
                && queries.contains(named.multipartIdentifier().head())) {
            Options.requireForView(named.clearWritePrivileges().options(), named.name());
        }
        Trees.list(step.children()).forEach(child -> requireNone(child, queries));
        Trees.list(step.subqueries()).forEach(child -> requireNone(child, queries));
    }
}
