package dev.ledgerline.rows.verify;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.command.DataFileCheck;
import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.PageChecksums;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds data files that are missing, have another size, are damaged, cannot be read, are mistyped, or are falsely described. */
public final class ParquetCheck implements DataFileCheck {
    private static final String RESTORE = " " + CheckedFile.REMEDY;

    @Override
    public List<String> problemsOf(TableInfo table, List<DataFile> files, Consumer<String> notices) {
        TableFolder folder = new TableFolder(table.location());
        List<String> problems = new ArrayList<>();
        List<DataFile> present = new ArrayList<>();
        List<Long> sizes = files.parallelStream().map(folder::storedSize).toList();
        for (int i = 0; i < files.size(); i++) {
            DataFile file = files.get(i);
            String name = file.location(table.location());
            if (sizes.get(i) < 0) {
                problems.add(name + " is missing." + RESTORE);
            } else if (sizes.get(i) != file.size()) {
                problems.add(
                        "%s has %,d bytes, but was committed with %,d. Commit it again if it is whole, or else put it back from a backup."
                                .formatted(name, sizes.get(i), file.size()));
            } else {
                present.add(file);
            }
        }
        for (List<DataFile> batch : TableFolder.batches(present)) {
            try (Engine engine = Engine.open()) {
                List<LocalFile> whole = undamaged(folder.fetchUnchecked(batch, engine.scratch()), problems);
                read(engine, table.definition(), whole, problems, notices);
            }
        }
        return problems;
    }

    @Override
    public List<String> missingAmong(TableInfo table, List<String> paths) {
        TableFolder folder = new TableFolder(table.location());
        String root = table.definition().root();
        return paths.parallelStream()
                .filter(path -> folder.storedSize(DataFile.of(path, 0)) < 0)
                .filter(path ->
                        root == null || folder.storedSize(new DataFile(path, 0, 0, Map.of(), null, true, root)) < 0)
                .toList();
    }

    private static List<LocalFile> undamaged(List<LocalFile> files, List<String> problems) {
        List<Optional<String>> damage =
                files.parallelStream().map(ParquetCheck::damageIn).toList();
        damage.forEach(found -> found.ifPresent(problems::add));
        return IntStream.range(0, files.size())
                .filter(i -> damage.get(i).isEmpty())
                .mapToObj(files::get)
                .toList();
    }

    private static Optional<String> damageIn(LocalFile file) {
        try {
            CheckedFile.requireWhole(
                    file.path(),
                    file.location(),
                    file.entry().size(),
                    file.entry().modificationTime(),
                    file.entry().crc32c());
            return Optional.empty();
        } catch (LedgerlineException e) {
            return Optional.of(e.detail());
        }
    }

    /** One unreadable file fails the query for all, so the files are halved until it is alone. */
    private static void read(
            Engine engine,
            TableDefinition table,
            List<LocalFile> files,
            List<String> problems,
            Consumer<String> notices) {
        try {
            List<String> noticed = new ArrayList<>();
            problems.addAll(problemsOf(engine, table, files, noticed::add));
            noticed.forEach(notices);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.TOO_LARGE) {
                throw e;
            } else if (files.size() > 1) {
                read(engine, table, files.subList(0, files.size() / 2), problems, notices);
                read(engine, table, files.subList(files.size() / 2, files.size()), problems, notices);
            } else {
                String name = files.get(0).location();
                problems.add(
                        e.detail().startsWith(name)
                                ? e.detail()
                                : name + " cannot be read (" + e.detail() + ")." + RESTORE);
            }
        }
    }

    private static List<String> problemsOf(
            Engine engine, TableDefinition table, List<LocalFile> files, Consumer<String> notices) {
        List<String> problems = new ArrayList<>();
        EngineCheck engines = new EngineCheck(table);
        List<ParquetGroup> wellTyped = new ArrayList<>();
        for (ParquetGroup group : new FileScan(engine, table, files).groups()) {
            Optional<String> mistyped = mistypedColumn(table, group);
            if (mistyped.isPresent()) {
                group.files()
                        .forEach(file -> problems.add(file.name() + ": " + mistyped.get() + ". " + FileScan.REMEDY));
            } else {
                wellTyped.add(group);
                problems.addAll(PartitionCheck.falsehoods(engine, table, files, group));
                engines.inspect(files, group, notices);
            }
        }
        if (!wellTyped.isEmpty()) {
            problems.addAll(StatisticsCheck.falsehoods(engine, table, files, wellTyped));
        }
        files.parallelStream()
                .map(ParquetCheck::damagedPageIn)
                .flatMap(Optional::stream)
                .forEachOrdered(problems::add);
        return problems;
    }

    private static Optional<String> damagedPageIn(LocalFile file) {
        try {
            return PageChecksums.damagedColumn(file.path(), file.location())
                    .map(column ->
                            file.location() + ": a page of '" + column + "' does not match its checksum." + RESTORE);
        } catch (LedgerlineException e) {
            return Optional.of(e.detail() + RESTORE);
        }
    }

    /** A query would convert the values that fit, but other engines do not. */
    private static Optional<String> mistypedColumn(TableDefinition table, ParquetGroup group) {
        List<Field> widened = table.nodes().stream()
                // An import takes in files whose writers have widened a column.
                .filter(column -> table.root() != null
                        || column.all()
                                .map(FieldNode::id)
                                .anyMatch(table.history().widenedIds()::contains))
                .map(FieldNode::field)
                .toList();
        StoredSchema schema = group.schema();
        return table.schema().stream()
                .filter(column -> !table.partitionBy().contains(column.name()))
                .flatMap(column -> schema.column(column.physicalName()).stream()
                        .filter(stored -> !stored.isVoid() && !fitsByBounds(group, stored, column))
                        .flatMap(stored -> differences(stored, column, widened.contains(column))))
                .findFirst();
    }

    /** Iceberg's writers store bytes and shorts as integers, which every engine reads rightly if they are in range. */
    private static boolean fitsByBounds(ParquetGroup group, StoredColumn stored, Field column) {
        return stored.nonstandardType().isEmpty()
                && StoredTypes.misfit(group.schema(), column).isPresent()
                && group.files().stream()
                        .map(file -> StoredFooter.of(file.path(), file.name())
                                .columns()
                                .orElseThrow())
                        .allMatch(file -> StoredTypes.misfit(file, column).isEmpty());
    }

    private static Stream<String> differences(StoredColumn stored, Field column, boolean wasWidened) {
        return Stream.concat(
                stored.nonstandardType().stream().map(type -> "the column '%s' holds a %s, but the table's is a %s"
                        .formatted(column.name(), type, column.type())),
                Reshape.differences(
                        stored.type(),
                        Types.physical(column.type()),
                        column.name(),
                        (from, to) -> wasWidened && from.widensTo(to))
                        .stream());
    }
}
