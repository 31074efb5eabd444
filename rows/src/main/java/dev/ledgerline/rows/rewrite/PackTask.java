package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.upkeep.pack.PackJob;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker's attempt at one job of automatic packing. Files that cannot be read hold up no others. Not thread-safe. */
public final class PackTask {
    private static final String AUTHOR = "upkeep";

    /** Nobody waits for it, so it leaves most of the machine to others, and spills. */
    private static final String MEMORY = "2GiB";

    private static final int MOST_THREADS = 4;

    /** After this, a batch that fails is no longer searched for the files that are to blame. */
    private static final Duration LONGEST_SEARCH = Duration.ofMinutes(1);

    private static final Set<ErrorCode> FAULTS_OF_FILES =
            Set.of(ErrorCode.CORRUPT, ErrorCode.BAD_REQUEST, ErrorCode.TOO_LARGE, ErrorCode.INTERNAL);

    private final Packing packing;
    private final long startNanos = System.nanoTime();
    private final List<String> contested = new ArrayList<>();
    private final List<String> unfit = new ArrayList<>();
    private @Nullable String problem;

    private PackTask(Packing packing) {
        this.packing = packing;
    }

    public static PackJob.Result perform(PackJob.Input input, TableClient table, TableInfo info, Resources resources) {
        Packing.Settings settings = new Packing.Settings(
                input.fileBytes(), AUTHOR, PackTask::openEngine, Set.copyOf(input.longMerges()), true);
        TableFolder folder = TableFolder.forUpkeep(info.location(), resources);
        PackTask task = new PackTask(
                new Packing(table.withDeletionVectors(), info, input.readVersion(), folder, settings, null));
        task.pack(input.files().stream()
                .map(file -> new DataFile(
                        file.path(),
                        file.size(),
                        file.modificationTime(),
                        SmallFiles.parse(file.partition()),
                        null,
                        true,
                        file.external() ? info.root() : null,
                        Map.of(),
                        DeletionVector.parse(file.deletionVector()),
                        file.crc32c()))
                .toList());
        return new PackJob.Result(task.contested, task.unfit, task.problem);
    }

    private static Engine openEngine() {
        return Engine.open(Objects.requireNonNullElse(System.getenv(Engine.MEMORY_VARIABLE), MEMORY), MOST_THREADS);
    }

    private void pack(List<DataFile> files) {
        try {
            Packing.Left left = packing.packBatch(files);
            contested.addAll(left.contested());
            unfit.addAll(left.irreducible());
        } catch (LedgerlineException e) {
            if (e instanceof Refusal || !FAULTS_OF_FILES.contains(e.code())) {
                throw e;
            } else if (files.size() < 4 || System.nanoTime() - startNanos > LONGEST_SEARCH.toNanos()) {
                files.forEach(file -> unfit.add(file.path()));
                problem = e.detail();
            } else {
                pack(files.subList(0, files.size() / 2));
                pack(files.subList(files.size() / 2, files.size()));
            }
        }
    }
}
