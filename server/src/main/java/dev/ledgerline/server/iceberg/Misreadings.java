package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.Hazard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Tells which of some files a client may misread, whatever columns and filter its scan has. Not thread-safe. */
public final class Misreadings {
    private final Client client;
    private final boolean hasStoredNames;
    private final Map<RunId, CheckedRows> checked;
    private final Map<RunId, RoaringBitmap> harmed = new HashMap<>();
    private final Map<RunId, RoaringBitmap> withNullLists = new HashMap<>();

    /** Names the rows whose files had no footer, in one stretch of a run. */
    private record Unread(Object scope, RunId run, int stretch) {}

    /**
     * Reads the footers that it must. A file that has neither one nor a committed count is a {@code bad_request}.
     *
     * @param scope a file that is absent is looked for only once under equal scopes
     */
    public Misreadings(
            Resources resources,
            WaitingThreads readers,
            TableInfo table,
            ImportedFiles imported,
            Client client,
            Object scope,
            List<Selection> files) {
        this.client = client;
        hasStoredNames = Fields.all(table.schema()).stream()
                .anyMatch(field -> !field.physicalName().equals(field.name()));
        Footers footers = new Footers(resources, readers, table, imported, (folder, path) -> {
            throw Footers.uncounted(folder, path);
        });
        List<Selection> present = new ArrayList<>();
        for (Selection some : files) {
            RoaringBitmap absent = resources.cache().peek(unreadOf(scope, some));
            present.add(absent == null ? some : new Selection(some.run(), RoaringBitmap.andNot(some.rows(), absent)));
        }
        checked = footers.check(present, true);
        for (Selection some : files) {
            RoaringBitmap absent = rowsOf(some.run().ref().id()).unknownAmong(some.rows());
            if (!absent.isEmpty()) {
                resources.cache().put(unreadOf(scope, some), absent, absent.getLongSizeInBytes());
            }
        }
        footers.readInt96(files, checked, this::matters, null);
        for (Selection some :
                Footers.having(files, checked, gaps -> problemOf(gaps).isPresent())) {
            harmed.put(some.run().ref().id(), some.rows());
        }
        if (client == Client.PYICEBERG) {
            FileSearch search = new FileSearch(resources, readers, table, footers::folderOf);
            files.forEach(some -> withNullLists.put(some.run().ref().id(), new NullLists(table).among(some, search)));
        }
    }

    /** The rest of a sentence that starts with the file's name, or null if the file is read rightly or not at all. */
    public @Nullable String problemOf(RunId run, int row) {
        if (has(harmed, run, row)) {
            return rowsOf(run).gapsOf(row).flatMap(this::problemOf).orElse("was checked while it was listed");
        }
        return has(withNullLists, run, row)
                ? "may have a null list or map of structs, which PyIceberg would give as an empty one"
                : null;
    }

    /** For a file that was committed without one. */
    public long recordCount(RunId run, int row) {
        return rowsOf(run).recordCount(row).orElseThrow();
    }

    private static Unread unreadOf(Object scope, Selection files) {
        return new Unread(scope, files.run().ref().id(), files.rows().first() / Part.MAX_BLOCK_ROWS);
    }

    private CheckedRows rowsOf(RunId run) {
        return Objects.requireNonNull(checked.get(run));
    }

    private static boolean has(Map<RunId, RoaringBitmap> rows, RunId run, int row) {
        RoaringBitmap ofRun = rows.get(run);
        return ofRun != null && ofRun.contains(row);
    }

    private Optional<String> problemOf(ColumnLookup.Gaps gaps) {
        return gaps.hazards().stream()
                .filter(this::matters)
                .map(Hazard::problem)
                .findFirst()
                .or(() -> Optional.ofNullable(lackOf(gaps)));
    }

    private @Nullable String lackOf(ColumnLookup.Gaps gaps) {
        if (client == Client.PYICEBERG && !gaps.absent().isEmpty()) {
            return "lacks a partition column, which PyIceberg may take for null";
        } else if (client == Client.ANY
                && !gaps.hasIds()
                && (hasStoredNames || !gaps.misplaced().isEmpty())) {
            return "has no field ids, so Spark and Trino need the header " + Reader.HEADER + " to read it";
        }
        return null;
    }

    /** Any other client may share a fault of either, but for the one that lies in Arrow's dictionaries. */
    private boolean matters(Hazard hazard) {
        return client == Client.PYICEBERG
                ? hazard.harms(Hazard.Engine.PYICEBERG)
                : hazard.cause() != Hazard.Cause.NULL_DICTIONARY;
    }
}
