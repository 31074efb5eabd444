package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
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
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Tells which of some files a client may misread, whatever columns and filter its scan has. Not thread-safe. */
public final class Misreadings {
    private final Client client;
    private final boolean hasStoredNames;
    private final Map<RunId, CheckedRows> checked;
    private final Map<RunId, RoaringBitmap> harmed = new HashMap<>();
    private final Map<RunId, RoaringBitmap> withNullLists = new HashMap<>();

    /**
     * Reads the footers that it must. A file that has neither one nor a committed count is a {@code bad_request}.
     *
     * @param sound for the same columns and client. It is asked for only if some file does not conform
     */
    public Misreadings(
            Resources resources,
            WaitingThreads readers,
            TableInfo table,
            ImportedFiles imported,
            Client client,
            Supplier<SoundFiles> sound,
            List<Selection> listed) {
        List<Selection> files = withoutKnown(listed, sound);
        this.client = client;
        hasStoredNames = Fields.all(table.schema()).stream()
                .anyMatch(field -> !field.physicalName().equals(field.name()));
        Footers footers = new Footers(resources, readers, table, imported, (folder, path) -> {
            throw Footers.uncounted(folder, path);
        });
        checked = footers.check(files, true);
        footers.readInt96(files, checked, this::matters, null);
        for (Selection some :
                Footers.having(files, checked, gaps -> problemOf(gaps).isPresent())) {
            harmed.put(some.run().ref().id(), some.rows());
        }
        if (client == Client.PYICEBERG) {
            HazardSearch search = new HazardSearch(resources, readers, table, footers::folderOf);
            files.forEach(some -> withNullLists.put(some.run().ref().id(), new NullLists(table).among(some, search)));
        }
        for (Selection some : files) {
            RunId run = some.run().ref().id();
            forEachUnstated(some, (row, fingerprint) -> {
                if (problemOf(run, row) == null) {
                    sound.get().add(fingerprint);
                }
            });
        }
    }

    private static List<Selection> withoutKnown(List<Selection> listed, Supplier<SoundFiles> sound) {
        List<Selection> unknown = new ArrayList<>();
        for (Selection some : listed) {
            RoaringBitmap rows = some.rows().clone();
            forEachUnstated(some, (row, fingerprint) -> {
                if (sound.get().contains(fingerprint)) {
                    rows.remove(row);
                }
            });
            if (!rows.isEmpty()) {
                unknown.add(new Selection(some.run(), rows));
            }
        }
        return unknown;
    }

    /** Gives the row and the fingerprint of each file that is not stated to conform, and that needs no footer for its count. */
    private static void forEachUnstated(Selection files, BiConsumer<Integer, Long> action) {
        FileValues values = new FileValues(List.of());
        for (EntryCursor entry = files.run().entries(files.rows()); entry.advance(); ) {
            long fingerprint = (entry.flags() & RowBatch.CONFORMS) == 0 ? SoundFiles.fingerprintOf(entry) : 0;
            if (fingerprint != 0 && values.recordCounts().isPresent(values.seek(files.run(), entry.row()))) {
                action.accept(entry.row(), fingerprint);
            }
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
