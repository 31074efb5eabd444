package dev.ledgerline.core.write.commit;

import static dev.ledgerline.core.log.snapshot.LiveSample.isPlaceholder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.log.FilesFound;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a commit from adding a file that the table's folder lacks. The property {@link TableProperties#REQUIRE_FILES} says
 * whether that rule holds. Without it, it holds if most live entries have their files.
 *
 * <p>An entry that states too small a size for Parquet is a placeholder, and has no rows to lose. It is not worth a round
 * trip, and in a directory it needs its file only if most placeholders have theirs. Thread-safe.
 */
final class RequiredFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RequiredFiles.class);

    private final TableLog table;
    private final Storage storage;
    private final FileSearch search;
    private final Lock sampling;

    /** How many more paths may come or go before a table that was found to have entries alone is sampled again. */
    private final AtomicLong exemptPaths = new AtomicLong();

    RequiredFiles(TableLog table) {
        this.table = table;
        this.storage = table.storage();
        this.search = new FileSearch(storage, table.dataFiles());
        this.sampling = storage.platform().newLock();
    }

    /** A look that has begun. */
    interface Look {
        Result await();
    }

    /**
     * @param objection why the change cannot be committed, if it cannot
     * @param found otherwise, which files it is known to have
     */
    record Result(@Nullable String objection, @Nullable FilesFound found) {
        private static final Result EXEMPT = new Result(null, null);
    }

    Look begin(CommitRequest request, TableState state) {
        Change change = request.change();
        String stated = statedIn(state);
        boolean isStated = "true".equals(stated);
        boolean isExempt = spendExemption(change) || state.files().isEmpty();
        // A receiver that has yet to hear of the property vouches for placeholders without a look.
        boolean onlyPlaceholders =
                isStated && change.addCount() > 0 && request.options().sender().sawFiles();
        if (!onlyPlaceholders && (!mayNeedLook(request, state) || (isExempt && !isStated))) {
            boolean isVouchedFor = change.addCount() > 0 && !"false".equals(stated) && !mayNeedLook(request, state);
            return () -> isVouchedFor ? new Result(null, FilesFound.REAL) : Result.EXEMPT;
        }
        boolean areFew = change.addCount() <= FileSearch.FEW_PATHS;
        Cores cores = areFew && !table.dataFiles().isRemote()
                ? Cores.inline()
                : storage.resources().cores();
        Future<Result> look = cores.submitBlocking(() -> {
            if (isStated) {
                return resultOf(anyAbsent(change, size -> !onlyPlaceholders || isPlaceholder(size)), FilesFound.ALL);
            }
            return areFew ? lookBeforeSampling(change, state) : lookAfterSampling(change, state);
        });
        return () -> {
            if (!look.isDone()) {
                StoreWaits.announce();
            }
            return Cores.await(look);
        };
    }

    private Result resultOf(@Nullable String absent, @Nullable FilesFound found) {
        return absent == null ? new Result(null, found) : new Result(objectionTo(absent), null);
    }

    /** A coordinator has just opened the files of a stock writer. */
    static boolean mayNeedLook(CommitRequest request, TableState state) {
        return request.change().addCount() > 0
                && !(request.write() instanceof Write.Stock)
                && !request.options().sender().sawFiles()
                && !"false".equals(statedIn(state));
    }

    private static @Nullable String statedIn(TableState state) {
        return state.definition().properties().get(TableProperties.REQUIRE_FILES);
    }

    /** Whether the change has every file that any sample could make it need. */
    boolean hasAll(Change change, TableState state) {
        return anyAbsent(change, sought(state)::includes) == null;
    }

    private FilesFound sought(TableState state) {
        return !table.dataFiles().isRemote() || "true".equals(statedIn(state)) ? FilesFound.ALL : FilesFound.REAL;
    }

    /** For a change whose paths are not known here, such as a restore. */
    void forgetSample() {
        exemptPaths.set(0);
    }

    private String objectionTo(String absent) {
        return ("The commit adds '%s', which has no file in %s. Store each file before its commit. A table whose files come"
                        + " later, or lie elsewhere, needs the property %s=false.")
                .formatted(absent, table.dataFiles().location(), TableProperties.REQUIRE_FILES);
    }

    /** So a commit that has its files pays for no sample. */
    private Result lookBeforeSampling(Change change, TableState state) {
        try {
            if (hasAll(change, state)) {
                return new Result(null, sought(state));
            }
        } catch (LedgerlineException e) {
            LOG.debug("Sampling the table, whose folder may be out of reach: {}", e.detail());
        }
        return lookAfterSampling(change, state);
    }

    private boolean spendExemption(Change change) {
        return exemptPaths.addAndGet(-pathsOf(change)) > 0;
    }

    /** A new sequencer meets a backlog of commits, and in a table of entries alone the first one's sample exempts them all. */
    private @Nullable Sample sampleUnlessExempt(Change change, TableState state) {
        if (!sampling.tryLock()) {
            StoreWaits.announce();
            LockWaits.await(sampling, "looking for the table's files");
            sampling.unlock();
            return spendExemption(change) ? null : sample(change, state);
        }
        try {
            return spendExemption(change) ? null : sample(change, state);
        } finally {
            sampling.unlock();
        }
    }

    private record Sample(List<LiveSample.File> files, Set<LiveSample.File> stored) {}

    private Sample sample(Change change, TableState state) {
        List<LiveSample.File> sample = LiveSample.of(storage, state.files(), LiveSample.USUAL_FILES);
        Set<LiveSample.File> stored = ConcurrentHashMap.newKeySet();
        storage.fetchSideBySide(sample.size(), i -> {
            if (isStored(sample.get(i), state.definition().root())) {
                stored.add(sample.get(i));
            }
        });
        exemptPaths.set(stored.isEmpty() ? state.files().liveFiles() / 2 - pathsOf(change) : 0);
        return new Sample(sample, stored);
    }

    private Result lookAfterSampling(Change change, TableState state) {
        Sample sample = sampleUnlessExempt(change, state);
        if (sample == null) {
            return Result.EXEMPT;
        }
        List<LiveSample.File> placeholders =
                sample.files.stream().filter(file -> isPlaceholder(file.size())).toList();
        List<LiveSample.File> others = sample.files.stream()
                .filter(file -> !isPlaceholder(file.size()))
                .toList();
        boolean placeholdersDo = areMostly(placeholders, sample.stored);
        boolean othersDo = others.isEmpty() ? placeholdersDo : areMostly(others, sample.stored);
        if (!placeholdersDo && !othersDo) {
            return Result.EXEMPT;
        }
        FilesFound sought = sought(state);
        return resultOf(
                anyAbsent(change, size -> sought.includes(size) && (isPlaceholder(size) ? placeholdersDo : othersDo)),
                !othersDo ? null : placeholdersDo ? sought : FilesFound.REAL);
    }

    private static boolean areMostly(List<LiveSample.File> files, Set<LiveSample.File> stored) {
        return 2 * files.stream().filter(stored::contains).count() > files.size();
    }

    private @Nullable String anyAbsent(Change change, LongPredicate sizes) {
        return search.anyAbsent(storage.openWhole(change.adds()), sizes);
    }

    private static long pathsOf(Change change) {
        return change.addCount() + change.removeCount();
    }

    private boolean isStored(LiveSample.File file, @Nullable String root) {
        if (!file.isImported() || root == null) {
            return file.isIn(table::dataFiles);
        }
        return file.isIn(() -> table.dataFiles().under(SpareRoot.folderFor(root)))
                || file.isIn(() -> Stores.open(root));
    }
}
