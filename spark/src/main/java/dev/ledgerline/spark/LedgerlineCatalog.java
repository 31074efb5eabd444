package dev.ledgerline.spark;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.spark.dml.Replanning;
import dev.ledgerline.spark.rules.ResolveOverwrites;
import dev.ledgerline.spark.transaction.Holds;
import dev.ledgerline.spark.transaction.RunningStatement;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import dev.ledgerline.spark.write.Filler;
import dev.ledgerline.spark.write.Staged;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException;
import org.apache.spark.sql.catalyst.plans.logical.CreateNamespace;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.StagingTableCatalog;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one Ledgerline cluster, as a Spark catalog.
 *
 * <pre>
 * spark.sql.catalog.ledger             dev.ledgerline.spark.LedgerlineCatalog
 * spark.sql.catalog.ledger.coordinator http://a:7420,http://b:7420
 * </pre>
 */
public final class LedgerlineCatalog implements StagingTableCatalog, SupportsNamespaces {
    /** Each but the last has met a twin statement that failed just then. */
    private static final int ATTEMPTS = 8;

    private String name = "";
    private Cluster cluster = new Cluster("", null);

    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {
        String urls = options.getOrDefault("coordinator", System.getenv("LEDGERLINE_COORDINATOR"));
        if (urls == null) {
            throw LedgerlineException.badRequest(
                    "Name the coordinators in spark.sql.catalog." + name + ".coordinator.");
        }
        this.name = name;
        this.cluster = new Cluster(urls, options.get("token"));
        LedgerlineExtensions.addIfMissing(SparkSession.active());
    }

    @Override
    public String name() {
        return name;
    }

    /** Whether its name for this table means the very same, which another cluster's would not. */
    public boolean serves(TableRef table) {
        if (cluster.equals(table.cluster())) {
            return true;
        }
        try {
            return load(Identifier.of(new String[0], table.name()), LedgerlineTable.Purpose.READ)
                    .ref()
                    .isSameTable(table);
        } catch (NoSuchTableException e) {
            return false;
        }
    }

    public boolean lists(String table) {
        return cluster.client().tables().contains(table);
    }

    @Override
    public Identifier[] listTables(String[] namespace) {
        return Namespaces.shortNames(List.of(namespace), cluster.client().tables()).stream()
                .map(table -> Identifier.of(namespace, table))
                .toArray(Identifier[]::new);
    }

    @Override
    public String[][] listNamespaces() {
        return listNamespaces(new String[0]);
    }

    @Override
    public String[][] listNamespaces(String[] parent) {
        return Namespaces.below(List.of(parent), cluster.client().tables()).stream()
                .map(levels -> levels.toArray(String[]::new))
                .toArray(String[][]::new);
    }

    /** Any can be used without being created. Only CREATE NAMESPACE is told otherwise, so that it succeeds. */
    @Override
    public boolean namespaceExists(String[] namespace) {
        return RunningStatement.find()
                        .filter(statement -> statement.analyzed() instanceof CreateNamespace)
                        .isEmpty()
                || isInUse(namespace);
    }

    private boolean isInUse(String[] namespace) {
        return Namespaces.isInUse(List.of(namespace), cluster.client().tables());
    }

    @Override
    public Map<String, String> loadNamespaceMetadata(String[] namespace) {
        return Map.of();
    }

    @Override
    public void createNamespace(String[] namespace, Map<String, String> properties) {
        if (!Set.of(SupportsNamespaces.PROP_OWNER).containsAll(properties.keySet())) {
            throw noNamespaceProperties();
        }
    }

    @Override
    public void alterNamespace(String[] namespace, NamespaceChange... changes) {
        throw noNamespaceProperties();
    }

    private static LedgerlineException noNamespaceProperties() {
        return LedgerlineException.badRequest(
                "A namespace is only a part of its tables' names, and has no comment, location or properties.");
    }

    @Override
    public boolean dropNamespace(String[] namespace, boolean cascade) {
        if (isInUse(namespace)) {
            throw LedgerlineException.badRequest("The namespace " + String.join(".", namespace)
                    + " is in use, and nothing was dropped. It ends with the last of its tables, so drop each.");
        }
        return true;
    }

    @Override
    public Table loadTable(Identifier table) throws NoSuchTableException {
        return load(table, LedgerlineTable.Purpose.READ);
    }

    @Override
    public Table loadTable(Identifier table, Set<TableWritePrivilege> privileges) throws NoSuchTableException {
        Replanning.install();
        if (Set.of(TableWritePrivilege.INSERT).containsAll(privileges)) {
            return load(table, LedgerlineTable.Purpose.WRITE);
        }
        ResolveOverwrites.noteCaller();
        return loadHeld(table);
    }

    public Optional<LedgerlineTable> findToOverwrite(Identifier table) {
        try {
            return Optional.of(loadHeld(table));
        } catch (NoSuchTableException e) {
            return Optional.empty();
        }
    }

    /** The target of a statement that may remove files. */
    private LedgerlineTable loadHeld(Identifier name) throws NoSuchTableException {
        LedgerlineTable table = load(name, LedgerlineTable.Purpose.WRITE);
        return Holds.take(table) == table.ref().version() ? table : load(name, LedgerlineTable.Purpose.WRITE);
    }

    @Override
    public Table loadTable(Identifier table, String version) {
        if (At.isTag(version)) {
            return travel(table, At.tag(version));
        } else if (!version.matches("[0-9]{1,18}")) {
            throw LedgerlineException.badRequest(
                    "VERSION AS OF takes a version's number or tag, not '" + version + "'.");
        }
        return travel(table, At.version(Long.parseLong(version)));
    }

    @Override
    public Table loadTable(Identifier table, long micros) {
        return travel(table, At.timestamp(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)));
    }

    /** A table that awaits the rows of its CREATE TABLE AS does not exist yet, but can be dropped. */
    private LedgerlineTable load(Identifier table, LedgerlineTable.Purpose purpose) throws NoSuchTableException {
        try {
            TableClient client = client(table);
            var info = client.describe();
            if (info.awaitsRows() && !RunningStatement.isDrop()) {
                throw new NoSuchTableException(table);
            }
            return tableOf(table, client, info, purpose);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                throw new NoSuchTableException(table);
            }
            throw e;
        }
    }

    private LedgerlineTable load(Identifier table, At at, LedgerlineTable.Purpose purpose) {
        TableClient client = client(table);
        return tableOf(table, client, client.describe(at), purpose);
    }

    private LedgerlineTable tableOf(
            Identifier spelled,
            TableClient client,
            dev.ledgerline.api.TableInfo info,
            LedgerlineTable.Purpose purpose) {
        Spellings.note(info.id(), name, spelled);
        return new LedgerlineTable(cluster, client.name(), info, purpose);
    }

    private LedgerlineTable travel(Identifier table, At at) {
        LedgerlineTable earlier = load(table, at, LedgerlineTable.Purpose.TIME_TRAVEL);
        return earlier.chosenAt(earlier.ref().client().describe().version());
    }

    private TableClient client(Identifier table) {
        LedgerlineClient client = cluster.client();
        return client.table(
                Namespaces.resolve(List.of(table.namespace()), table.name(), full -> client.tablesNamed(full)
                        .contains(full)));
    }

    @Override
    public Table createTable(Identifier table, TableInfo info) throws TableAlreadyExistsException {
        return create(table, info, false);
    }

    @Override
    public StagedTable stageCreate(Identifier table, TableInfo info) throws TableAlreadyExistsException {
        for (int attempt = 1; ; attempt++) {
            LedgerlineTable created = create(table, info, true);
            Filler filler = Filler.join(created.ref());
            Staged staged = new Staged.Creation(created, filler);
            if (attempt == ATTEMPTS || !filler.cameTooLate()) {
                return staged;
            }
            staged.abortStagedChanges();
        }
    }

    /** A catalog that stages nothing has its table dropped by Spark, before the new rows are even read. */
    @Override
    public StagedTable stageReplace(Identifier table, TableInfo info) throws NoSuchTableException {
        return Staged.Replacement.of(loadHeld(table), info);
    }

    @Override
    public StagedTable stageCreateOrReplace(Identifier table, TableInfo info) {
        try {
            return tableExists(table) ? stageReplace(table, info) : stageCreate(table, info);
        } catch (NoSuchTableException | TableAlreadyExistsException raced) {
            return stageCreateOrReplace(table, info);
        }
    }

    /**
     * Takes the place of a table that awaits its rows. Two statements that would fill the same one share it, and the
     * first to commit wins.
     */
    private LedgerlineTable create(Identifier table, TableInfo info, boolean toFill)
            throws TableAlreadyExistsException {
        TableClient client = client(table);
        Schemas.requireUnpadded(info.schema());
        TableDefinition definition = Definitions.of(info);
        for (int attempt = 1; ; attempt++) {
            LedgerlineException conflict = tryCreate(client.name(), definition, toFill);
            boolean isNew = conflict == null;
            dev.ledgerline.api.TableInfo found;
            try {
                found = client.describe();
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.NOT_FOUND) {
                    throw e;
                } else if (attempt >= ATTEMPTS) {
                    throw Objects.requireNonNullElse(conflict, e);
                }
                continue;
            }
            // Another statement may have taken even a new table's place by now.
            boolean isSame = found.definition().equals(definition);
            if (toFill ? isSame && (isNew || found.awaitsRows()) : isNew) {
                return tableOf(table, client, found, LedgerlineTable.Purpose.WRITE);
            } else if (isNew || !found.awaitsRows()) {
                throw new TableAlreadyExistsException(table);
            }
            Staged.dropIfUnused(client.withId(found.id()));
        }
    }

    /** Returns the conflict if the name is not free. */
    private @Nullable LedgerlineException tryCreate(String table, TableDefinition definition, boolean toFill) {
        try {
            if (toFill) {
                cluster.client().createToFill(table, definition);
            } else {
                cluster.client().create(table, definition);
            }
            return null;
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.CONFLICT) {
                return e;
            }
            throw e;
        }
    }

    @Override
    public Table alterTable(Identifier table, TableChange... changes) throws NoSuchTableException {
        LedgerlineTable present = load(table, LedgerlineTable.Purpose.READ);
        var change = Definitions.changeOf(present.layout(), changes);
        if (!change.changesNothing()) {
            present.ref().client().alter(change);
            if (RunningStatement.isAlter()) {
                // Spark renews its caches after a write, but not after ALTER TABLE.
                Spellings.renewCaches(present.ref());
            }
        }
        return loadTable(table);
    }

    /** REFRESH TABLE is how a program says that rows which were refused do not rest on its earlier reads. */
    @Override
    public void invalidateTable(Identifier table) {
        if (tableExists(table)) {
            Provenance.memory(load(table, At.newest(), LedgerlineTable.Purpose.READ)
                            .ref())
                    .forgetRefused();
        }
    }

    @Override
    public boolean dropTable(Identifier table) {
        if (!tableExists(table)) {
            return false;
        }
        client(table).drop();
        return true;
    }

    @Override
    public void renameTable(Identifier from, Identifier to) throws NoSuchTableException {
        // Spark passes the new name as it was written, so it may begin with this catalog's.
        List<String> levels = List.of(to.namespace());
        boolean isQualified = !levels.isEmpty() && levels.get(0).equalsIgnoreCase(name);
        load(from, LedgerlineTable.Purpose.READ)
                .ref()
                .client()
                .renameTo(Namespaces.fullName(levels.subList(isQualified ? 1 : 0, levels.size()), to.name()));
    }
}
