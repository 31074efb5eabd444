package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.FileChange;
import dev.ledgerline.client.FileChanges;
import dev.ledgerline.client.FileChanges.Place;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.rows.data.FileFeed;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Prints the rows that a table's commits have inserted, updated and deleted, in the order of versions. Not thread-safe. */
public final class ChangedRows {
    private static final int WAVE_FILES = 2000;

    /** Each is a branch of one query. */
    private static final int WAVE_COMPARISONS = 16;

    private static final String IS_AFTER = "ledgerline$after";

    private final TableClient table;
    private final TableInfo info;
    private final TableFolder folder;
    private final OutputFormat format;
    private final Writer out;
    private long printed;
    private boolean hasHeader;

    /** A file all of whose rows have changed. */
    private record WholeFile(DataFile file, CommitInfo commit, boolean isAfter) {}

    /** @param info the version whose columns the rows get */
    public ChangedRows(TableClient table, long from, TableInfo info, OutputFormat format, Writer out) {
        this.table = table;
        this.printed = from;
        this.info = info;
        this.folder = new TableFolder(info.location());
        this.format = format;
        this.out = out;
    }

    public void printUpTo(long version) {
        if (printed < 0 || printed > version) {
            throw LedgerlineException.badRequest(
                    "The feed must start after a version from 0 to " + version + ", not " + printed + ".");
        }
        if (version != info.version()
                && !Comments.without(table.describe(At.version(version)).schema())
                        .equals(Comments.without(info.schema()))) {
            throw LedgerlineException.conflict(
                    "The table's columns have changed. To go on with the new ones, start again after version " + printed
                            + ".",
                    version);
        }
        FileChanges changes = new FileChanges(
                table, info.schema(), new Place(printed, 0), new Place(version, 0), DeletedRows::leaving);
        while (!hasHeader || changes.hasNext()) {
            try (Engine engine = Engine.open()) {
                print(engine, rowsOf(engine, nextWave(changes, FileFeed.roomIn(engine.scratch()))));
            }
        }
        printed = version;
    }

    private static List<FileChange> nextWave(FileChanges changes, long roomBytes) {
        List<FileChange> wave = new ArrayList<>();
        long files = 0;
        long bytes = 0;
        int comparisons = 0;
        while (changes.hasNext() && files < WAVE_FILES && bytes < roomBytes && comparisons < WAVE_COMPARISONS) {
            FileChange change = changes.next();
            if (change.files() > 0) {
                wave.add(change);
            }
            files += change.files();
            bytes += change.bytes();
            comparisons += change.isOneSided() ? 0 : 1;
        }
        return wave;
    }

    private void print(Engine engine, String rows) {
        String ordered = "SELECT * EXCLUDE (%1$s) FROM %2$s ORDER BY %3$s, %1$s"
                .formatted(IS_AFTER, engine.keep(rows), FileChange.VERSION);
        ResultText text =
                new ResultText(engine.columnsOf(ordered, ResultText.Column::new), format, out, engine.scratch());
        String lines = text.spell(ordered);
        if (!engine.tryStream(lines, hasHeader ? text::printMore : text::print)) {
            throw engine.failureOf(lines);
        }
        hasHeader = true;
    }

    private String rowsOf(Engine engine, List<FileChange> wave) {
        List<String> selects = new ArrayList<>();
        List<WholeFile> whole = new ArrayList<>();
        for (FileChange change : wave) {
            if (change.isOneSided()) {
                change.before().forEach(file -> whole.add(new WholeFile(file, change.commit(), false)));
                change.after().forEach(file -> whole.add(new WholeFile(file, change.commit(), true)));
            } else {
                selects.add("FROM " + engine.keep(difference(engine, change)));
            }
        }
        selects.add(allRows(engine, whole));
        return String.join(" UNION ALL ", selects);
    }

    private String allRows(Engine engine, List<WholeFile> files) {
        Function<Function<WholeFile, Object>, String> ofEachFile = value -> "%s[%s + 1]"
                .formatted(
                        engine.constantList(
                                files.stream().map(value).map(String::valueOf).toList()),
                        FileScan.FILE_NUMBER);
        var fetched = folder.fetch(files.stream().map(WholeFile::file).toList(), engine.scratch());
        return labelled(
                ofEachFile.apply(file -> FileChange.typeOf(file.isAfter, false)),
                ofEachFile.apply(file -> file.commit.version()),
                ofEachFile.apply(file -> file.commit.time()),
                ofEachFile.apply(WholeFile::isAfter),
                FileScan.withFileNumbers(engine, info.definition(), fetched));
    }

    private String difference(Engine engine, FileChange change) {
        String gains = """
                SELECT %1$s, sum(ledgerline$sign)::BIGINT AS ledgerline$gain
                FROM (SELECT *, -1 AS ledgerline$sign FROM (%2$s) UNION ALL SELECT *, 1 FROM (%3$s))
                GROUP BY %4$s HAVING ledgerline$gain <> 0
                """.formatted(
                        Sql.names(info.schema()),
                        scan(engine, change.before()),
                        scan(engine, change.after()),
                        Sql.list(info.schema(), ChangedRows::identity));
        String rows =
                "SELECT *, ledgerline$gain > 0 AS %s, unnest(range(abs(ledgerline$gain))) AS ledgerline$copy FROM (%s)"
                        .formatted(IS_AFTER, gains);
        List<List<String>> key = change.key();
        String isUpdate = key == null
                ? "false"
                : "min(%1$s) OVER (%2$s) <> max(%1$s) OVER (%2$s)"
                        .formatted(
                                IS_AFTER, key.isEmpty() ? "" : "PARTITION BY " + Sql.list(key, ChangedRows::valueAt));
        return labelled(
                "if(%s, %s, %s)".formatted(isUpdate, type(true), type(false)),
                String.valueOf(change.commit().version()),
                Sql.text(change.commit().time().toString()),
                IS_AFTER,
                rows);
    }

    private static String valueAt(List<String> path) {
        return path.stream()
                .map(Sql::name)
                .reduce((struct, field) -> "(" + struct + ")." + field)
                .orElseThrow();
    }

    /** What two values share if they are the same. In SQL the two zeros are equal, and in text two NaNs may differ. */
    private static String identity(Field column) {
        String name = Sql.name(column.name());
        boolean mayHoldFloats =
                !column.type().isScalar() || column.type() == Primitive.FLOAT || column.type() == Primitive.DOUBLE;
        return mayHoldFloats ? "%1$s, replace(%1$s::VARCHAR, '-nan', 'nan')".formatted(name) : name;
    }

    private static String type(boolean isUpdate) {
        return "if(%s, '%s', '%s')"
                .formatted(IS_AFTER, FileChange.typeOf(true, isUpdate), FileChange.typeOf(false, isUpdate));
    }

    private String scan(Engine engine, List<DataFile> files) {
        return FileScan.of(engine, info.definition(), folder.fetch(files, engine.scratch()));
    }

    private String labelled(String type, String version, String time, String isAfter, String rows) {
        return "SELECT %s, %s AS %s, %s::BIGINT AS %s, %s::TIMESTAMPTZ AS %s, %s::BOOLEAN AS %s FROM (%s)"
                .formatted(
                        Sql.names(info.schema()),
                        type,
                        FileChange.TYPE,
                        version,
                        FileChange.VERSION,
                        time,
                        FileChange.TIME,
                        isAfter,
                        IS_AFTER,
                        rows);
    }
}
