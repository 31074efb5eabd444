package dev.ledgerline.rows.append;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.HiveFolders;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.NewFiles;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.source.Absences;
import dev.ledgerline.rows.source.Source;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One append. Every row is checked and written locally before the table is created or anything is stored. */
public final class Append {
    private final LedgerlineClient client;
    private final TableClient table;
    private final AppendOptions options;

    public Append(LedgerlineClient client, String table, AppendOptions options) {
        this.client = client;
        this.table = client.table(table).withDeletionVectors();
        this.options = options;
    }

    /** Writes the files' rows into the table, which is created from the first file if it does not exist. */
    public AppendReport copy(List<Path> files) {
        if (files.isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one file to append.");
        }
        TableInfo existing = describeIfPresent();
        if (existing != null && hasEpoch(existing)) {
            return AppendReport.repeatedAt(existing.version());
        }
        try (Engine engine = Engine.open()) {
            TableDefinition definition = existing != null ? existing.definition() : define(engine, files);
            requireAgreement(definition);
            FileWriter writer = new FileWriter(engine, definition, FileWriter.DEFAULT_FILE_BYTES);
            List<LocalFile> written = new ArrayList<>();
            List<Path> foreign = existing == null ? files : copyOwn(engine, existing, files, writer, written);
            Source source = Source.read(engine, definition, foreign, options.text());
            if (!foreign.isEmpty()) {
                written.addAll(source.run(writer::write));
            }
            if (existing == null && !create(definition)) {
                return copy(files);
            }
            TableInfo info = existing != null ? existing : table.describe();
            if (!info.schema().equals(definition.schema())
                    || !Objects.equals(info.fieldIds(), definition.fieldIds())
                    || !info.partitionBy().equals(definition.partitionBy())) {
                return copy(files); // The new table has been altered or replaced already.
            }
            CommitOptions commit = options.commit().withStoredAfter(table.position());
            NewFiles stored = new NewFiles(new TableFolder(info.location()), info.id(), written);
            List<DataFile> entries = stored.entries();
            CommitResult result = commitOrDiscard(info, stored, commit);
            long version = result.version();
            if (result.skipped()) {
                if (!result.followsLostReply()) {
                    stored.discard();
                }
                return AppendReport.repeatedAt(version);
            }
            stored.keep();
            return new AppendReport(
                    version,
                    LocalFile.rowsOf(entries),
                    entries.size(),
                    existing == null ? definition : null,
                    source.absences().byColumn(),
                    false);
        }
    }

    /** Adds copies of those that are the table's own files to {@code written}, and returns the others. */
    private List<Path> copyOwn(
            Engine engine, TableInfo info, List<Path> files, FileWriter writer, List<LocalFile> written) {
        OwnFiles own = new OwnFiles(table, info);
        List<DataFile> entries = new ArrayList<>();
        List<Path> foreign = new ArrayList<>();
        files.forEach(file -> own.entryOf(file).ifPresentOrElse(entries::add, () -> foreign.add(file)));
        own.requireForeign(engine, foreign);
        for (List<DataFile> some : TableFolder.batches(entries)) {
            TableFolder folder = new TableFolder(info.location());
            List<LocalFile> batch = folder.fetch(some, engine.scratch());
            written.addAll(writer.rewrite(batch, 0, rows -> rows));
            folder.release(batch);
        }
        return foreign;
    }

    /** Commits Parquet files that lie under the table's folder as they are. Each is a local path or an S3 URL. */
    public AppendReport register(List<String> locations) {
        TableInfo info = table.describe();
        if (hasEpoch(info)) {
            return AppendReport.repeatedAt(info.version());
        }
        requireAgreement(info.definition());
        try (Engine engine = Engine.open()) {
            Absences absences = new Absences(info.definition());
            List<DataFile> entries =
                    new Registration(engine, info, absences, !options.text().storedTypes()).entriesOf(locations);
            requireNoFolderLost(info.definition(), absences);
            CommitResult result = commitOnce(info, entries);
            return result.skipped()
                    ? AppendReport.repeatedAt(result.version())
                    : new AppendReport(
                            result.version(),
                            LocalFile.rowsOf(entries),
                            entries.size(),
                            null,
                            absences.byColumn(),
                            false);
        }
    }

    /** An entry can hold only a partition column's value. */
    private void requireNoFolderLost(TableDefinition definition, Absences absences) {
        List<String> chosen = options.text().folderColumns();
        absences.byColumn().forEach((column, paths) -> {
            for (String path : paths) {
                if (HiveFolders.valuesIn(path).keySet().stream()
                        .filter(folder -> chosen == null || chosen.stream().anyMatch(folder::equalsIgnoreCase))
                        .flatMap(folder -> Source.find(definition, folder).stream())
                        .anyMatch(named -> named.name().equals(column))) {
                    throw LedgerlineException.badRequest(
                            ("%s has the column '%s' only in a folder's name, and the table is not"
                                            + " partitioned by it. Append it without --register to copy its rows, or pass --no-folder-columns to leave the column null.")
                                    .formatted(path, column));
                }
            }
        });
    }

    private @Nullable TableInfo describeIfPresent() {
        try {
            return table.describe();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    private TableDefinition define(Engine engine, List<Path> files) {
        TableDefinition columns = TableDefinition.of(
                Source.schemaOf(engine, files, options.text(), options.types(), options.partitionBy()), List.of());
        return TableDefinition.of(columns.schema(), partitionNames(columns));
    }

    /** Returns false if another writer created the table first. */
    private boolean create(TableDefinition definition) {
        try {
            client.create(table.name(), definition);
            return true;
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.CONFLICT && describeIfPresent() != null) {
                return false;
            }
            throw e;
        }
    }

    private void requireAgreement(TableDefinition definition) {
        if (!options.partitionBy().isEmpty() && !partitionNames(definition).equals(definition.partitionBy())) {
            throw LedgerlineException.badRequest(
                    "The table '%s' exists and is partitioned by %s. Leave --partition-by out."
                            .formatted(table.name(), definition.partitionBy()));
        }
        options.types().forEach((name, type) -> {
            Field column = Source.column(definition, name);
            if (!column.type().equals(type)) {
                throw LedgerlineException.badRequest(
                        "The table '%s' exists and its column '%s' is a %s. Leave --type out."
                                .formatted(table.name(), column.name(), column.type()));
            }
        });
    }

    private List<String> partitionNames(TableDefinition definition) {
        return options.partitionBy().stream()
                .map(name -> Source.column(definition, name).name())
                .toList();
    }

    private CommitResult commitOrDiscard(TableInfo info, NewFiles stored, CommitOptions commit) {
        try {
            return commit(info, stored.entries(), stored::guard, commit);
        } catch (LedgerlineException e) {
            stored.discardIfRefused(e);
            throw e;
        }
    }

    /** A removed file's rows may live on in others, and its name may by now hold new rows. Only the user knows. */
    private CommitResult commitOnce(TableInfo info, List<DataFile> entries) {
        try {
            return commit(
                    info, entries, UnaryOperator.identity(), options.commit().withRefuseRemoved(true));
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            throw LedgerlineException.conflict(
                    e.detail() + " When optimize, merge or delete removes a file, its rows move to other files, so"
                            + " leave it out. If a removed file holds rows that the table lacks, give it a new name,"
                            + " or append it without --register.",
                    e.currentVersion().orElse(info.version()));
        }
    }

    private CommitResult commit(
            TableInfo info, List<DataFile> entries, UnaryOperator<Actions> guard, CommitOptions commit) {
        if (entries.isEmpty() && commit.epoch() == null) {
            return CommitResult.at(info.version());
        }
        return table.withId(info.id())
                .commitForResult(
                        guard.apply(Actions.of(entries, List.of())),
                        (commit.operation() == null ? commit.withOperation("append") : commit)
                                .withSchemaVersion(info.version()));
    }

    private boolean hasEpoch(TableInfo info) {
        CommitOptions commit = options.commit();
        Long last = commit.app() == null ? null : info.epochs().get(commit.app());
        if (last == null || commit.fingerprint() != null || commit.epoch() == null || commit.epoch() > last) {
            return false;
        }
        try {
            // Only the coordinator knows whose epoch it is. A commit that asks for a past version is skipped or
            // refused.
            return table.withId(info.id())
                    .commitForResult(
                            Actions.of(List.of(), List.of()),
                            commit.withIdempotencyKey(null).withVersion(info.version()))
                    .skipped();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return false;
        }
    }
}
