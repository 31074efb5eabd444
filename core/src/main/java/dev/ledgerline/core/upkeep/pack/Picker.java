package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.run.StoredVectors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Chooses the files of one job, and reads only the stretches of runs that hold its partitions. Not thread-safe. */
final class Picker {
    /** A few seconds of a worker's time, so that a backlog is shared and little is lost with a worker. */
    static final int JOB_FILES = 4096;

    /** Beside slow merges a worker commits once in each turn, so its job must grow with the backlog. */
    private static final int MOST_JOB_FILES = 4 * JOB_FILES;

    /** Of paths and partition values. A job is held in the heap, as objects and as text. */
    static final int JOB_CHARACTERS = 2 << 20;

    private static final int JOB_PARTITIONS = 64;

    private final Storage storage;
    private final Census.Count count;
    private final PackingPolicy policy;
    private final Predicate<String> isFree;
    private final List<PackJob.SmallFile> chosen = new ArrayList<>();
    private final long jobFiles;
    private boolean isWholeGroup;
    private boolean isFull;

    /** @param isFree whether a path is neither in another job nor resting */
    Picker(Storage storage, Census.Count count, Predicate<String> isFree) {
        this.storage = storage;
        this.count = count;
        this.policy = count.policy();
        this.isFree = isFree;
        this.jobFiles =
                Math.max(JOB_FILES, Math.min(MOST_JOB_FILES, count.totals().backlogFiles() / 2));
    }

    /** Goes round the due partitions from the one after {@code last}, so that none starves. Returns where it stopped. */
    String pickAfter(String last) {
        List<String> partitions = new ArrayList<>(count.due().keySet());
        partitions.sort(Comparator.comparing(values -> values.compareTo(last) <= 0));
        String reached = last;
        int taken = 0;
        for (String partition : partitions) {
            List<PackJob.SmallFile> files = dueIn(partition);
            boolean isWhole = bytesOf(files) >= policy.groupBytes();
            if (!chosen.isEmpty() && (isWhole || !hasRoomFor(files))) {
                isFull = true;
                break;
            }
            chosen.addAll(files);
            reached = partition;
            taken += files.isEmpty() ? 0 : 1;
            isWholeGroup = isWhole;
            isFull = chosen.size() == jobFiles || bytesOf(chosen) >= policy.groupBytes() || taken == JOB_PARTITIONS;
            if (isFull) {
                break;
            }
        }
        return reached;
    }

    private boolean hasRoomFor(List<PackJob.SmallFile> files) {
        return chosen.size() + files.size() <= jobFiles
                && Stream.concat(chosen.stream(), files.stream())
                                .mapToLong(Picker::charactersOf)
                                .sum()
                        <= JOB_CHARACTERS;
    }

    List<PackJob.SmallFile> files() {
        return chosen;
    }

    long fileBytes() {
        return policy.fileBytes(isWholeGroup);
    }

    /** Whether the job is not worth holding back for more files. */
    boolean isFull() {
        return isFull || chosen.size() >= JOB_FILES || !hasRoomFor(List.of());
    }

    /** The census also counts files that are not free, so the policy is asked again about those that are. */
    private List<PackJob.SmallFile> dueIn(String partition) {
        int tier = policy.firstDueTier(Objects.requireNonNull(count.due().get(partition)));
        while (tier < PackingPolicy.TIERS) {
            Tiers.Sum free = new Tiers.Sum();
            List<PackJob.SmallFile> files = oldestIn(partition, tier, free);
            int due = policy.firstDueTier(free.total());
            if (due <= tier) {
                // The sort is stable, so files without a time keep the order of their runs.
                files.sort(Comparator.comparingLong(PackJob.SmallFile::modificationTime));
                return files;
            }
            tier = due;
        }
        return List.of();
    }

    private List<PackJob.SmallFile> oldestIn(String partition, int firstTier, Tiers.Sum sum) {
        List<PackJob.SmallFile> files = new ArrayList<>();
        PartitionTexts texts = new PartitionTexts();
        long bytes = 0;
        StoredVectors vectors = new StoredVectors();
        StoredChecksums checksums = new StoredChecksums();
        long characters = 0;
        for (LiveRun run : count.state().files().runs()) {
            Tiers here = count.tallies()
                    .getOrDefault(run.id(), SizeTally.NONE)
                    .partitions()
                    .get(partition);
            if (here == null || here.filesFrom(firstTier) == 0) {
                continue;
            }
            RoaringBitmap rows = RoaringBitmap.bitmapOfRange(here.firstRow(), here.lastRow() + 1L);
            run.dead().mask(storage).removeFrom(rows);
            Run opened = storage.runs().open(run.ref());
            for (EntryCursor file = opened.entries(rows); file.advance(); ) {
                int tier = policy.tierOf(file.size());
                if (policy.settings().isSmall(file.size())
                        && tier >= firstTier
                        && texts.keyOf(file).equals(partition)
                        && isFree.test(file.path())) {
                    boolean isExternal = (file.flags() & RowBatch.EXTERNAL) != 0;
                    DeletionVector vector = vectors.read(opened, file.row(), file.flags());
                    files.add(new PackJob.SmallFile(
                            file.path(),
                            file.size(),
                            file.modificationTime(),
                            files.isEmpty()
                                    ? PartitionTexts.of(file)
                                    : files.get(0).partition(),
                            isExternal,
                            vector == null ? null : vector.toJson(),
                            checksums.read(opened, file.row())));
                    sum.add(tier, file.size(), file.row(), 1);
                    bytes += file.size();
                    characters += charactersOf(files.get(files.size() - 1));
                    if (files.size() == jobFiles || bytes >= policy.groupBytes() || characters > JOB_CHARACTERS) {
                        return files;
                    }
                }
            }
        }
        return files;
    }

    private static long charactersOf(PackJob.SmallFile file) {
        return (long) file.path().length()
                + file.partition().length()
                + Objects.toString(file.deletionVector(), "").length();
    }

    private static long bytesOf(List<PackJob.SmallFile> files) {
        return files.stream().mapToLong(PackJob.SmallFile::size).sum();
    }
}
