package dev.ledgerline.spark.transaction;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.spark.LedgerlineCatalog;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogManager;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.internal.SessionState;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The table's name in a setting. It means what it would in a statement. If that is no table of Ledgerline's, it is a full
 * name in any of the session's catalogs.
 */
record NameInSetting(String setting, String name) {
    private static final String CATALOGS = "spark.sql.catalog.";

    private record Meaning(LedgerlineCatalog catalog, String table) {
        boolean is(TableRef target) {
            return table.equals(target.name()) && catalog.serves(target);
        }

        boolean exists(TableRef target) {
            return is(target) || catalog.lists(table);
        }
    }

    /** Refuses a name with which a write to {@code target} could run unguarded against the program's will. */
    boolean means(TableRef target) {
        List<Meaning> meant = asInStatement()
                .filter(meaning -> meaning.exists(target))
                .map(List::of)
                .orElseGet(() -> catalogs()
                        .map(catalog -> new Meaning(catalog, name))
                        .filter(meaning -> meaning.exists(target))
                        .toList());
        if (meant.stream().anyMatch(meaning -> meaning.is(target))) {
            return true;
        } else if (meant.isEmpty()) {
            throw LedgerlineException.badRequest(
                    "The setting " + setting
                            + " names no table, so nothing was written. RESET it, and spell the name as `ledgerline tables` does.");
        } else if (name.equals(target.name()) || name.equals(Namespaces.shortName(target.name())) || isViewOf(target)) {
            // The program may have made the setting before its last USE.
            throw LedgerlineException.badRequest(
                    "The setting %s now means the table %s of %s, but could be meant for %s, so nothing was written. RESET it, and name the table with its catalog and namespace."
                            .formatted(
                                    setting,
                                    meant.get(0).table,
                                    meant.get(0).catalog.name(),
                                    target.name()));
        }
        return false;
    }

    private Optional<Meaning> asInStatement() {
        CatalogManager manager = session().catalogManager();
        List<String> parts = Namespaces.levelsOf(name);
        Optional<LedgerlineCatalog> named = catalogs()
                .filter(catalog -> name.startsWith(catalog.name() + "."))
                .findFirst();
        List<String> levels = parts.size() == 1
                ? List.of(manager.currentNamespace())
                : parts.subList(named.isPresent() ? 1 : 0, parts.size() - 1);
        return named.or(() -> catalogs()
                        .filter(catalog ->
                                catalog.name().equals(manager.currentCatalog().name()))
                        .findFirst())
                .map(catalog ->
                        new Meaning(catalog, Namespaces.resolve(levels, Namespaces.shortName(name), catalog::lists)));
    }

    private boolean isViewOf(TableRef target) {
        if (session().catalog().getRawTempView(name).isEmpty()) {
            return false;
        }
        LogicalPlan named = SparkSession.active()
                .table(LedgerlineTable.quoted(name))
                .queryExecution()
                .analyzed();
        return Trees.withoutAliases(named) instanceof View view
                && Trees.withoutAliases(view.child()) instanceof DataSourceV2Relation relation
                && relation.table() instanceof LedgerlineTable table
                && table.ref().isSameTable(target);
    }

    private static Stream<LedgerlineCatalog> catalogs() {
        return CollectionConverters.asJava(SQLConf.get().getAllConfs()).entrySet().stream()
                .filter(setting -> setting.getKey().startsWith(CATALOGS)
                        && setting.getValue().equals(LedgerlineCatalog.class.getName()))
                .map(setting ->
                        session().catalogManager().catalog(setting.getKey().substring(CATALOGS.length())))
                .map(LedgerlineCatalog.class::cast);
    }

    private static SessionState session() {
        return SparkSession.active().sessionState();
    }
}
