package dev.ledgerline.delta.folder;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.parquet.ForeignFooter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses the folders of tables, and any part of one. They also hold files whose rows were deleted, replaced or never committed. */
final class ForeignTables {
    private static final int NAMES_PER_LOOK = 1000;

    /** The field id that Iceberg reserves for the paths in its position delete files. */
    private static final int DELETED_FILE_PATH = 2147483546;

    private static final String ICEBERG = "an Iceberg table. Use --from-iceberg";

    /** @param name that of a file or a folder */
    private record Mark(Pattern name, String what) {
        Mark(String name, String what) {
            this(Pattern.compile(name, Pattern.DOTALL), what);
        }
    }

    /** A folder beside a table's data, and the names in it that show what it is. */
    private record Log(String folder, Mark content) {}

    private static final List<Log> LOGS = List.of(
            new Log("_delta_log", new Mark(".*", "a Delta table. Use --from-delta")),
            new Log(".hoodie", new Mark(".*", "a Hudi table. Copy its rows with Spark")),
            new Log("_ledgerline", new Mark(".*", "a Ledgerline table. Use backup and recover")),
            new Log("_spark_metadata", new Mark(".*", "a Spark stream's output. Copy its rows with Spark")),
            new Log("metadata", new Mark(".*\\.metadata\\.json(\\.gz)?|snap-.*\\.avro|.*-m\\d+\\.avro", ICEBERG)),
            new Log("schema", new Mark("schema-\\d+", "a Paimon table. Copy its rows with Spark")));

    private static final List<Mark> MARKS = marks();

    private ForeignTables() {}

    private static List<Mark> marks() {
        List<Mark> marks = new ArrayList<>(List.of(
                new Mark("[^._].*\\.metadata\\.json(\\.gz)?", ICEBERG),
                new Mark("ducklake-[-\\p{XDigit}]{36}.*\\.parquet", "a DuckLake table. Copy its rows with DuckDB"),
                new Mark(
                        "_(committed|started)_(vacuum)?\\d+",
                        "written by Databricks. VACUUM it there, and then pass --skip '**_{committed,started}_*'")));
        LOGS.stream()
                .filter(log -> !Character.isLetter(log.folder.charAt(0)))
                .forEach(log -> marks.add(new Mark(Pattern.quote(log.folder), log.content.what)));
        return marks;
    }

    /** @param step of the path, which lies under the folder */
    static void refuseMark(String step, String folder, String path) {
        for (Mark mark : MARKS) {
            if (mark.name.matcher(step).matches()) {
                throw refusal(folder + " holds " + path, mark.what);
            }
        }
    }

    static void refuseAbove(String folder) {
        int top = Stores.isRemote(folder) ? "s3://".length() : 0;
        for (int end = folder.lastIndexOf('/'); end >= top; end = folder.lastIndexOf('/', end - 1)) {
            for (Log log : LOGS) {
                String place = folder.substring(0, end) + "/" + log.folder;
                if (namesIn(place).stream().anyMatch(log.content.name.asMatchPredicate())) {
                    throw refusal(folder + " lies in the folder that holds " + place, "part of " + log.content.what);
                }
            }
        }
    }

    /** The first few. Rights often end at the folder that is imported, so one that may not be read counts as empty. */
    private static List<String> namesIn(String folder) {
        if (Stores.isRemote(folder)) {
            try {
                return Stores.open(folder).list("", "", NAMES_PER_LOOK);
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.FORBIDDEN) {
                    throw e;
                }
                return List.of();
            }
        }
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(folder))) {
            for (var each = files.iterator(); each.hasNext() && names.size() < NAMES_PER_LOOK; ) {
                names.add(String.valueOf(each.next().getFileName()));
            }
        } catch (IOException absentOrForbidden) {
            return List.of();
        }
        return names;
    }

    static void refuseDeletes(ForeignFooter footer, String file) {
        if (footer.layout().schema().stream().anyMatch(field -> field.getField_id() == DELETED_FILE_PATH)) {
            throw refusal(file + " lists rows that are deleted from a folder", "part of " + ICEBERG);
        }
    }

    private static LedgerlineException refusal(String finding, String what) {
        return LedgerlineException.badRequest(finding + ", so not all of its files may be live. It is " + what + ".");
    }
}
