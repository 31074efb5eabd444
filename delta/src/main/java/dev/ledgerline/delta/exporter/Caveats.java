package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.log.LogPaths;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Leaves an export open to each reader only while its names, paths, vectors and types are of tested kinds. Thread-safe. */
final class Caveats {
    /** Polars opens a table's folder by its URL, without decoding that. */
    private static final Pattern SAME_AS_URL = Pattern.compile("[-\\w/.~!$&'()*+,:;=@\\[\\]^|]*");

    private final TableDefinition table;
    private final ChangedColumns changed;
    private final boolean cameWithMapping;
    private final ReadableTypes types;
    private final String target;
    /** Only then is it meant for delta-rs and Polars too. */
    private final boolean isInPlace;

    private final Map<Caveat, String> notices = new ConcurrentSkipListMap<>();

    Caveats(TableDefinition table, String tableFolder, String target) {
        this.table = table;
        this.target = target;
        changed = ChangedColumns.of(table);
        cameWithMapping = table.cameWithMapping();
        types = new ReadableTypes(table);
        isInPlace = (tableFolder + "/").startsWith(target + "/");
        if (isInPlace && !SAME_AS_URL.matcher(target).matches()) {
            add(Caveat.POLARS_MAY_FAIL, "The folder " + target + " has a character that URLs escape", "move the store");
        }
        table.schema().forEach(this::inspectName);
    }

    boolean has(Caveat caveat) {
        return notices.containsKey(caveat);
    }

    /** One for each caveat, with the first cause that was found. */
    List<String> notices() {
        return List.copyOf(notices.values());
    }

    /** @param problem the rest of a sentence that starts with the file */
    void addForFile(Caveat caveat, String location, String problem) {
        add(
                caveat,
                location + " " + problem,
                "copy the rows of such files with 'ledgerline append', and remove the files");
    }

    void addForNullPartition(String location) {
        add(
                Caveat.MAPS_COLUMNS,
                location + " lies in a null partition, which Polars lets through filters such as !=",
                "give those rows a partition value");
    }

    void addForFarTime(String location, String problem) {
        String harm = problem + ", for which delta-rs and Polars give another year";
        if (isInPlace) {
            throw LedgerlineException.badRequest("%s %s. %s Or export to another folder, for Spark and Delta Kernel."
                    .formatted(location, harm, Hazards.REMEDY));
        }
        addForFile(Caveat.BARS_DELTA_RS, location, harm);
    }

    void addForSkippedDay(String location) {
        add(
                Caveat.BARS_KERNEL,
                location + " lies in a partition of 5 to 14 October 1582, which Delta Kernel reads as ten days later",
                "give those rows another partition value");
    }

    /** @param footer null if the file cannot be read */
    void inspect(Store folder, String path, @Nullable StoredFooter footer, boolean hasVector) {
        String location = folder.location() + "/" + path;
        String uri = LogPaths.uriOf(target, location);
        if (LogPaths.isRespelledByDeltaRs(uri)) {
            addForFile(
                    Caveat.BARS_DELTA_RS_WRITES,
                    location,
                    "has a space or a colon in its path, so delta-rs could not remove it");
        }
        if (hasVector) {
            addForFile(
                    Caveat.BARS_DELTA_RS_WRITES,
                    location,
                    "has a deletion vector, which delta-rs's compaction would ignore");
            // Polars joins vectors to files by comparing URIs with literal paths. It fails on an absolute URI.
            if (location.startsWith(target + "/") && !location.equals(target + "/" + uri)) {
                addForFile(
                        Caveat.MAPS_COLUMNS,
                        location,
                        "has a deletion vector, which Polars would not find under this path");
            }
            // delta-rs applies a vector to the rows that reach it: after skips and limits, and in any order of batches.
            addForFile(
                    Caveat.BARS_DELTA_RS,
                    location,
                    "has a deletion vector, which delta-rs may apply to the wrong rows");
        }
        if (footer != null) {
            footer.columns().ifPresent(columns -> inspectColumns(location, columns));
        } else if (!changed.dropped().isEmpty()) {
            addForFile(Caveat.MAPS_COLUMNS, location, "cannot be read, and may hold a dropped field");
        }
    }

    /** delta-rs also tests a filter on the file's column of the name that the filter has. It does not inside structs. */
    private void inspectName(Field column) {
        table.column(column.physicalName())
                .filter(other -> !other.equals(column) && other.name().equals(column.physicalName()))
                .ifPresent(other -> add(
                        Caveat.BARS_DELTA_RS,
                        "Files hold the column '%s' as '%s', so delta-rs would filter on it in place of the column of that name"
                                .formatted(column.name(), other.name()),
                        "rename '" + other.name() + "'"));
    }

    private void inspectColumns(String location, StoredSchema file) {
        types.unfitForSpark(file).ifPresent(problem -> {
            throw LedgerlineException.badRequest("%s %s, so a filter in Delta on Spark may miss its rows. %s"
                    .formatted(location, problem, Hazards.REMEDY));
        });
        types.unfitForDeltaRs(file)
                .ifPresent(problem -> addForFile(
                        Caveat.BARS_DELTA_RS, location, problem + ", so a filter in delta-rs may miss its rows"));
        if (location.startsWith(target + "/")) {
            types.unfitForPolars(file).ifPresent(problem -> addForFile(Caveat.POLARS_MAY_FAIL, location, problem));
        }
        if (holdsDropped(file.fields())) {
            addForFile(
                    Caveat.MAPS_COLUMNS,
                    location,
                    "holds a dropped field, whose values a new one of that name would show");
        }
    }

    /** Nobody knows which fields were dropped before an import. */
    private boolean holdsDropped(List<Field> stored) {
        return cameWithMapping
                ? StoredTypes.unknownField(stored, table.schema()).isPresent()
                : !changed.dropped().isEmpty()
                        && !changed.withoutDropped(stored).equals(stored);
    }

    private void add(Caveat caveat, String cause, String remedy) {
        notices.computeIfAbsent(caveat, first -> first.notice(cause, remedy));
    }
}
