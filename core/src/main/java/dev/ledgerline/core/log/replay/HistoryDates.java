package dev.ledgerline.core.log.replay;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Cache;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Gives histories, feeds and descriptions the dates by which {@link Versions#at} finds its versions. A sequencer leaves out steps of
 * its clock, so a term's dates run ahead from its start or not at all, and one slot answers for the rest of a sound term.
 */
public final class HistoryDates {
    private static final int KEY_BYTES = 128;

    private final Storage storage;
    private final Cache cache;
    private final Versions versions;
    private final TableState head;
    private final List<Line> lines = new ArrayList<>();
    private final Map<DatedSlot, Long> corrected = new ConcurrentHashMap<>();

    private record Line(CommitInfo commit, DatedSlot slot) {}

    /** In the cache, it has the number of a slot from which its dates are sound. */
    private record Term(String log, long id) {}

    /** In the cache, it has its corrected date. */
    private record DatedSlot(Term term, long number, long ownMillis) {}

    /** In the cache, it has a version from which its commits' dates are sound. */
    private record TermOfVersions(String log, long id) {}

    /** In the cache, it has the date that it is shown with. */
    private record DatedVersion(String log, long version, long ownMillis) {}

    private HistoryDates(Storage storage, Versions versions, TableState head) {
        this.storage = storage;
        this.cache = storage.resources().cache();
        this.versions = versions;
        this.head = head;
    }

    /** The commits after version {@code after}, up to version {@code last}, in order. Their dates never fall. */
    public static List<CommitInfo> read(Storage storage, Versions versions, TableState head, long after, long last) {
        return readWhile(storage, versions, head, after, last, commit -> true);
    }

    /** The same for those that {@code reader} is handed, until it returns false. */
    public static List<CommitInfo> readWhile(
            Storage storage,
            Versions versions,
            TableState head,
            long after,
            long last,
            Predicate<Entry.Commit> reader) {
        return new HistoryDates(storage, versions, head).read(after, last, 0, reader);
    }

    /** The date of the version of {@code state}. In a sound term, only the first call reads anything. */
    public static long of(Storage storage, Versions versions, TableState head, TableState state) {
        Entry.Fence sequencer = state.sequencer();
        if (state.version() == 0 || sequencer == null || !versions.clock().clocksAgree()) {
            return state.timeMillis();
        }
        return new HistoryDates(storage, versions, head).dateOf(state, sequencer.term());
    }

    private long dateOf(TableState state, long termId) {
        String log = storage.store().location();
        TermOfVersions term = new TermOfVersions(log, termId);
        Long soundFrom = cache.peek(term);
        if (soundFrom != null && soundFrom <= state.version()) {
            return state.timeMillis();
        }
        DatedVersion version = new DatedVersion(log, state.version(), state.timeMillis());
        Long known = cache.peek(version);
        if (known != null) {
            return known;
        }
        long millis = readDateOf(state);
        long bytes = KEY_BYTES + 2L * log.length();
        if (millis == state.timeMillis() && lines.stream().anyMatch(line -> line.slot.term.id == termId)) {
            cache.put(term, state.version(), bytes);
        } else {
            cache.put(version, millis, bytes);
        }
        return millis;
    }

    /** A description needs only a checkpoint, so it does without a slot that is gone. */
    private long readDateOf(TableState state) {
        long earliestSlot = state.upkeep().checkpointVersion() < state.version()
                ? state.upkeep().checkpointSlot()
                : 0;
        try {
            CommitInfo commit = read(state.version() - 1, state.version(), earliestSlot, any -> true)
                    .get(0);
            return commit.loggedTime() == null
                    ? state.timeMillis()
                    : commit.time().toEpochMilli();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT && e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return state.timeMillis();
        }
    }

    private List<CommitInfo> read(long after, long last, long earliestSlot, Predicate<Entry.Commit> reader) {
        String log = storage.store().location();
        versions.forEachWhile(head, after, last, earliestSlot, (slot, commit) -> {
            lines.add(lineOf(log, slot, commit));
            return reader.test(commit);
        });
        if (versions.clock().clocksAgree()) {
            correct();
        }
        return commits();
    }

    private static Line lineOf(String log, Slot slot, Entry.Commit commit) {
        return new Line(commit.info(), new DatedSlot(new Term(log, slot.term()), slot.number(), slot.timeMillis()));
    }

    private void correct() {
        Map<Term, DatedSlot> firsts = new LinkedHashMap<>();
        lines.forEach(line -> firsts.putIfAbsent(line.slot.term, line.slot));
        correctEach(firsts.values().stream().filter(slot -> !isKnownSound(slot)).toList());
        correctEach(lines.stream()
                .map(Line::slot)
                .filter(slot -> corrected.containsKey(firsts.get(slot.term)))
                .distinct()
                .toList());
    }

    private void correctEach(List<DatedSlot> slots) {
        if (!slots.isEmpty()) {
            storage.fetchSideBySide(slots.size(), i -> correctOne(slots.get(i)));
        }
    }

    private void correctOne(DatedSlot slot) {
        Long known = cache.peek(slot);
        if (known != null) {
            corrected.put(slot, known);
        } else if (!isKnownSound(slot)) {
            long bytes = KEY_BYTES + 2L * slot.term.log.length();
            versions.arrivalAheadOfDate(head, slot.number, slot.ownMillis)
                    .ifPresentOrElse(
                            millis -> {
                                corrected.put(slot, millis);
                                cache.put(slot, millis, bytes);
                            },
                            () -> cache.put(slot.term, slot.number, bytes));
        }
    }

    private boolean isKnownSound(DatedSlot slot) {
        Long soundFrom = cache.peek(slot.term);
        return soundFrom != null && soundFrom <= slot.number;
    }

    private List<CommitInfo> commits() {
        List<CommitInfo> commits = new ArrayList<>();
        long millis = Long.MIN_VALUE;
        for (Line line : lines) {
            long ownMillis = line.commit.time().toEpochMilli();
            // A store may round its dates down, and slots in flight land in any order.
            millis = Math.min(ownMillis, Math.max(millis, corrected.getOrDefault(line.slot, ownMillis)));
            commits.add(line.commit.withTime(Instant.ofEpochMilli(millis)));
        }
        return commits;
    }
}
