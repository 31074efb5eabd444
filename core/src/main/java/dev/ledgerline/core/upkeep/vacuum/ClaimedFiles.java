package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.replay.StoreDates;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RemovalDate;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the files that were removed from others that have their names: one that was stored after the removal may be some
 * writer's, who has yet to commit it. Thread-safe.
 */
final class ClaimedFiles {
    enum Finding {
        DEAD,
        /** Stored after the removal. */
        NEWER,
        ABSENT,
        /** An imported file lies under the root, and must not be reported as deleted. */
        ELSEWHERE
    }

    private static final Logger LOG = LoggerFactory.getLogger(ClaimedFiles.class);
    private static final int PATHS_AT_ONCE = 8000;

    private final Storage storage;
    private final Store dataFiles;
    private final @Nullable String root;
    private final ImportedFiles imported;
    private final boolean hasPathsOfTokens;
    private final LongPredicate datesReachBackTo;
    private final LongUnaryOperator arrivalMillis;

    /** When the last of the removals had reached the store. */
    private final long latestMillis;

    /** @param records those of the removals; none if they are no longer known */
    ClaimedFiles(TableLog table, Store dataFiles, TableState state, List<DatedRun> records) {
        this.storage = table.storage();
        this.dataFiles = dataFiles;
        this.root = state.definition().root();
        this.imported = ImportedFiles.of(
                state.definition(), dataFiles.location(), state.features().keepsSpares());
        this.hasPathsOfTokens = state.features().hasPathsOfTokens();
        long removedMillis =
                records.stream().mapToLong(DatedRun::newestMillis).max().orElse(state.timeMillis());
        // A removal reaches the store after its date if its writer stood still, or a copy brings it.
        this.arrivalMillis = version -> table.versions().lateMillis(state, version);
        long arrivedMillis = arrivalMillis.applyAsLong(
                records.stream().mapToLong(DatedRun::newestVersion).max().orElse(0));
        this.datesReachBackTo = new StoreDates(storage.store(), table.clock()).reachBack();
        this.latestMillis = datesReachBackTo.test(removedMillis)
                ? Math.max(removedMillis, arrivedMillis) + StoreDates.RESOLUTION_MILLIS
                : Long.MAX_VALUE;
    }

    /**
     * Some paths in order, with their rows. One behind a symbolic link, or among the {@link OtherFiles}, has no finding.
     *
     * @param stored the objects that the findings are about
     * @param unreadable as in {@link OtherFiles}. They have no finding either
     */
    record Batch(
            Map<String, Integer> rows,
            Map<String, Finding> findings,
            List<Dated> stored,
            Map<String, StoreException> unreadable) {
        List<Dated> dead() {
            return stored.stream()
                    .filter(file -> findings.get(file.name()) == Finding.DEAD)
                    .toList();
        }

        Map<String, Integer> rowsOf(Finding finding) {
            Map<String, Integer> those = new LinkedHashMap<>(rows);
            those.keySet().removeIf(path -> findings.get(path) != finding);
            return those;
        }
    }

    void forEachBatch(MaskedRun paths, Consumer<Batch> reader) {
        KeyMerge entries = new KeyMerge(List.of(paths), 1 << 16);
        for (boolean more = entries.advance(); more; ) {
            Map<String, Integer> rows = new LinkedHashMap<>();
            Map<String, RemovalDate> removals = new HashMap<>();
            for (; more && rows.size() < PATHS_AT_ONCE; more = entries.advance()) {
                String path = entries.cursor().path();
                rows.put(path, entries.cursor().row());
                Optional.ofNullable(RemovalDate.of(entries.cursor())).ifPresent(date -> removals.put(path, date));
            }
            reader.accept(judge(rows, removals));
        }
    }

    private Batch judge(Map<String, Integer> rows, Map<String, RemovalDate> removals) {
        List<String> paths = LinkedFolders.leaveOut(List.copyOf(rows.keySet()), dataFiles);
        List<Dated> stored = new ArrayList<>();
        IoClass.UPKEEP.run(() -> stored.addAll(
                StoredFiles.among(paths, dataFiles, storage.resources().cores())));
        Map<String, Finding> findings = new HashMap<>();
        paths.forEach(path -> findings.put(path, absent()));
        Map<Long, Long> arrivals = new HashMap<>();
        for (Dated file : stored) {
            boolean isNewer = isNewer(file.storedMillis().orElse(0), removals.get(file.name()), arrivals);
            findings.put(file.name(), isNewer ? Finding.NEWER : Finding.DEAD);
        }
        if (!hasPathsOfTokens) {
            return new Batch(rows, findings, stored, Map.of());
        }
        OtherFiles others = otherFilesAmong(stored);
        others.paths().forEach(findings::remove);
        others.unreadable().keySet().forEach(findings::remove);
        return new Batch(rows, findings, stored, others.unreadable());
    }

    /**
     * A removal from before the table was copied cannot be compared with the store's dates, and counts as the last.
     *
     * @param arrivals of the versions that have been looked up
     */
    private boolean isNewer(long storedMillis, @Nullable RemovalDate removal, Map<Long, Long> arrivals) {
        if (storedMillis > latestMillis) {
            return true;
        }
        long surelyAfterMillis = storedMillis - StoreDates.RESOLUTION_MILLIS;
        return removal != null
                && removal.millis() < surelyAfterMillis
                && datesReachBackTo.test(removal.millis())
                && arrivals.computeIfAbsent(removal.version(), arrivalMillis::applyAsLong) < surelyAfterMillis;
    }

    /** The links or copies that the table keeps of those of a batch that were imported, by their rows. */
    Map<Integer, Dated> sparesOf(Batch batch) {
        Map<Integer, Dated> spares = new LinkedHashMap<>();
        if (root != null && !imported.hasNoSpares()) {
            String folder = SpareRoot.folderFor(root);
            List<String> paths = List.copyOf(batch.rows().keySet());
            for (Dated spare : IoClass.UPKEEP.call(() -> StoredFiles.among(
                    paths, dataFiles.under(folder), storage.resources().cores()))) {
                spares.put(batch.rows().get(spare.name()), spare.renamed(folder + "/" + spare.name()));
            }
        }
        return spares;
    }

    /** The names of those spares that are no links to files in the root. */
    List<String> takingRoomAmong(List<Dated> spares) {
        return spares.stream()
                .map(Dated::name)
                .filter(name -> !isLink(dataFiles.location() + "/" + name))
                .toList();
    }

    private boolean isLink(String spare) {
        try {
            return !dataFiles.isRemote() && Files.isSameFile(Path.of(spare), Path.of(SpareRoot.original(spare)));
        } catch (IOException originalIsGone) {
            return false;
        }
    }

    private OtherFiles otherFilesAmong(List<Dated> stored) {
        OtherFiles others = IoClass.UPKEEP.call(() -> OtherFiles.among(
                stored.stream().map(Dated::name).toList(),
                dataFiles,
                storage.resources().cores()));
        if (!others.paths().isEmpty()) {
            LOG.warn(
                    "Vacuum leaves {} removed files in {}, since they are not Parquet data files.",
                    others.paths().size(),
                    dataFiles.location());
        }
        return others;
    }

    private Finding absent() {
        return root != null ? Finding.ELSEWHERE : Finding.ABSENT;
    }
}
