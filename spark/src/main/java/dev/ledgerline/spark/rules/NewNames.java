package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.spark.LedgerlineCatalog;
import dev.ledgerline.spark.Trees;
import java.util.List;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RenameTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * An analyzer rule that spells out the new name of a RENAME TO. Spark does not resolve it, and loads a cached table
 * again by the name as it was written.
 */
public final class NewNames extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(RenameTable.class, NewNames::spelledOut));
    }

    private static LogicalPlan spelledOut(RenameTable rename) {
        if (!(rename.child() instanceof ResolvedTable old && old.catalog() instanceof LedgerlineCatalog catalog)) {
            return rename;
        }
        String name = meantBy(
                Trees.list(rename.newName()),
                catalog,
                old.identifier(),
                old.table().name());
        List<String> parts = Namespaces.levelsOf(name);
        boolean isPlain = parts.size() == 1
                ? old.identifier().namespace().length == 0
                        && !old.table().name().contains(".")
                : Namespaces.isListed(name) && !parts.get(0).equalsIgnoreCase(catalog.name());
        return rename.copy(old, Trees.seq(isPlain ? parts : List.of(Namespaces.DEFAULT, name)), rename.isView());
    }

    /** The full name. A bare one stays in the namespace of {@code table}, and a longer one may begin with the catalog. */
    public static String meantBy(List<String> written, LedgerlineCatalog catalog, Identifier old, String table) {
        List<String> levels = written.subList(0, written.size() - 1);
        String name = written.get(levels.size());
        if (levels.isEmpty()) {
            return Namespaces.fullName(
                    name.contains(".") ? List.of(old.namespace()) : Namespaces.levelsOf(Namespaces.of(table)), name);
        }
        String inNamespace = Namespaces.fullName(levels, name);
        if (!levels.get(0).equalsIgnoreCase(catalog.name())) {
            return inNamespace;
        }
        String inCatalog = Namespaces.fullName(levels.subList(1, levels.size()), name);
        if (catalog.isInUse(levels.toArray(String[]::new))) {
            throw LedgerlineException.badRequest(
                    "%1$s is both the catalog and a namespace, so the new name could mean '%2$s' or '%3$s'. Nothing was renamed. Write default.`%2$s` or default.`%3$s`."
                            .formatted(levels.get(0), inCatalog, inNamespace));
        }
        return inCatalog;
    }
}
