package dev.ledgerline.spark;

import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.ResolvedNamespace;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ShowTables;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.util.StringUtils;
import org.apache.spark.unsafe.types.UTF8String;
import scala.Option;

/**
 * An optimizer rule that answers the listing behind {@code spark.catalog.listTables}. A SHOW TABLES, which has a line in
 * some text, is left alone.
 *
 * <p>Spark parses each row's namespace, and fails on the empty one. It takes that of a temporary row as it is, and then
 * describes whatever table has that name. So these rows pass for temporary, with the catalog as their namespace.
 */
final class TableListing extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        if (!(plan instanceof ShowTables show
                && show.origin().line().isEmpty()
                && show.namespace() instanceof ResolvedNamespace place
                && place.namespace().isEmpty()
                && place.catalog() instanceof LedgerlineCatalog catalog)) {
            return plan;
        }
        List<InternalRow> rows = catalog.tableNames().stream()
                .filter(name -> show.pattern().forall(pattern -> matches(name, pattern)))
                .<InternalRow>map(name -> new GenericInternalRow(
                        new Object[] {UTF8String.fromString(catalog.name()), UTF8String.fromString(name), true}))
                .toList();
        return new LocalRelation(show.output(), Trees.seq(rows), false, Option.empty());
    }

    private static boolean matches(String name, String pattern) {
        return StringUtils.filterPattern(Trees.seq(List.of(name)), pattern).nonEmpty();
    }
}
