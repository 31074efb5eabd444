package dev.ledgerline.delta.log;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code _delta_log} folder holds. {@code _last_checkpoint} is only a hint and may be stale, so the folder is
 * listed instead.
 */
public final class LogListing {
    public static final String FOLDER = "_delta_log/";

    private static final int PAGE = 50_000;
    private static final Pattern NAME = Pattern.compile(FOLDER + "(?<version>0\\d{19})\\.(?:(?<commit>json)"
            + "|(?<last>0\\d{19})\\.compacted\\.json"
            + "|checkpoint\\.\\d{10}\\.(?<parts>\\d{10})\\.parquet"
            + "|checkpoint\\.(?:parquet|[0-9a-fA-F-]{36}\\.(?:json|parquet)))");

    private final Store table;
    private final NavigableSet<Long> commits = new TreeSet<>();
    private final List<Compaction> compactions = new ArrayList<>();
    /** The parts seen so far of each attempt at a checkpoint, by its version and its count of parts. */
    private final Map<String, List<String>> unfinished = new HashMap<>();

    /** Those that have all their parts, newest first. */
    private final Deque<Checkpoint> listed = new ArrayDeque<>();

    private List<String> checkpoint = List.of();
    private long checkpointVersion = -1;

    private record Checkpoint(long version, List<String> parts) {}

    private record Compaction(String name, long first, long last) {}

    public LogListing(Store table) {
        this.table = table;
        List<String> page = table.list(FOLDER + "0", "", PAGE);
        page.forEach(this::note);
        while (page.size() == PAGE) {
            page = table.list(FOLDER + "0", page.get(PAGE - 1), PAGE);
            page.forEach(this::note);
        }
        chooseCheckpoint();
        if (commits.isEmpty() && checkpoint.isEmpty()) {
            throw LedgerlineException.badRequest(
                    table.location() + " is not a Delta Lake table: it has no commits in _delta_log.");
        }
    }

    /** The start of the names of one version's files. */
    public static String prefixOf(long version) {
        return FOLDER + "%020d".formatted(version);
    }

    public long newestVersion() {
        long newest = Math.max(checkpointVersion, commits.isEmpty() ? -1 : commits.last());
        return compactions.stream().mapToLong(Compaction::last).reduce(newest, Math::max);
    }

    /** A file that holds the newest version: its commit, unless that is gone. */
    public String newestFile() {
        if (commits.contains(newestVersion())) {
            return prefixOf(newestVersion()) + ".json";
        }
        List<String> later = commitsAfterCheckpoint();
        return later.isEmpty() ? checkpoint.get(0) : later.get(later.size() - 1);
    }

    /** The files of the newest whole checkpoint; none if there is no such checkpoint. */
    public List<String> checkpoint() {
        return checkpoint;
    }

    /** The files to replay over {@link #checkpoint}, oldest first. */
    public List<String> commitsAfterCheckpoint() {
        List<String> names = commitsAfter(checkpointVersion);
        if (names == null) {
            long missing = checkpointVersion + 1;
            while (commits.contains(missing)) {
                missing++;
            }
            throw LedgerlineException.badRequest("The Delta log in " + table.location() + " lacks version " + missing
                    + ", and no whole checkpoint covers it. Repair it in Delta Lake first.");
        }
        return names;
    }

    /** The files that lead from a version to the newest, oldest first, or null if some are gone. */
    public @Nullable List<String> commitsAfter(long version) {
        List<String> names = new ArrayList<>();
        long newest = newestVersion();
        for (long next = version + 1; next <= newest; next++) {
            if (commits.contains(next)) {
                names.add(prefixOf(next) + ".json");
                continue;
            }
            // A compaction that begins earlier does no harm: it repeats the newest action on each of its files.
            Compaction cover = covering(next);
            if (cover == null) {
                return null;
            }
            names.add(cover.name());
            next = cover.last();
        }
        return names;
    }

    private @Nullable Compaction covering(long version) {
        return compactions.stream()
                .filter(compaction -> compaction.first() <= version && version <= compaction.last())
                .findFirst()
                .orElse(null);
    }

    private void note(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return;
        }
        long version = Long.parseLong(parts.group("version"));
        if (parts.group("commit") != null) {
            commits.add(version);
        } else if (parts.group("last") != null) {
            compactions.add(new Compaction(name, version, Long.parseLong(parts.group("last"))));
        } else if (table.size(name) > 0) {
            noteCheckpoint(name, version, parts.group("parts") == null ? 1 : Long.parseLong(parts.group("parts")));
        }
    }

    private void noteCheckpoint(String name, long version, long partCount) {
        List<String> parts = unfinished.computeIfAbsent(version + "/" + partCount, attempt -> new ArrayList<>());
        parts.add(name);
        if (parts.size() == partCount) {
            listed.push(new Checkpoint(version, parts));
            unfinished.clear();
        }
    }

    /** Passes over a checkpoint that is cut short, if the rest of the log leads to its version. */
    private void chooseCheckpoint() {
        LedgerlineException damage = null;
        for (Checkpoint candidate : listed) {
            try {
                LogFile.ofCheckpoint(table, candidate.parts()).forEach(LogFile::requireWhole);
                checkpoint = candidate.parts();
                checkpointVersion = candidate.version();
                break;
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.BAD_REQUEST) {
                    throw e;
                }
                damage = damage == null ? e : damage;
            }
        }
        if (damage != null
                && (newestVersion() < listed.getFirst().version() || commitsAfter(checkpointVersion) == null)) {
            throw damage;
        }
    }
}
