package dev.ledgerline.core.simulation;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.run.RunId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What has really happened to the name that is dropped and created again. Each entry of its log, and each answer, is
 * held against the promises about late copies.
 */
final class Generations {
    static final String NAME = "reused";

    /** Outlasts every leap. A create adds its own number in seconds, by which the log shows whose table it is. */
    static final Duration KEY_RETENTION = Duration.ofDays(100);

    private final World world;
    private final DurableLog log;
    private final List<Request> requests = new ArrayList<>();
    private final Map<String, Generation> tables = new HashMap<>();
    private final Set<Long> openings = new HashSet<>();
    private Generation newest;

    enum Kind {
        CREATE,
        DROP,
        COMMIT,
        ALTER,
        RESTORE,
        OPEN,
        RESULT,
        COMMIT_MERGE,
        ABANDON
    }

    private enum Rule {
        A_WRITE_TAKES_EFFECT_ONCE,
        A_WRITE_REACHES_ONLY_THE_TABLE_THAT_IT_NAMES,
        A_REFUSED_WRITE_LEAVES_NOTHING,
        EVERY_COPY_GETS_THE_FIRST_ANSWER,
        AN_ANSWER_IS_IN_THE_LOG,
        A_MERGE_ENDS_ONCE,
        A_FOLDER_IS_USED_ONCE,
        ONLY_A_LOST_TABLE_IS_CORRUPT,
        A_DROPPED_TABLE_NEVER_COMES_BACK,
        NOBODY_HEARS_OF_A_DROP_BEFORE_ITS_RECORD,
        A_PLAN_HAS_THE_FILES_OF_THE_TABLE_THAT_IT_NAMES
    }

    /** One table that has had the name. */
    static final class Generation {
        final String id;
        final String location;
        /** The paths of each version. */
        final List<Set<String>> versions = new ArrayList<>(List.of(Set.of()));

        private final Set<String> merges = new HashSet<>();
        private final Set<String> abandoned = new HashSet<>();
        private final Map<String, Long> committed = new HashMap<>();
        private boolean dropped;
        private boolean isLost;

        /** The number of the first request that was made after a drop of this table had been acknowledged. */
        private int knownDroppedFrom = Integer.MAX_VALUE;

        private Generation(String id, String location) {
            this.location = location;
            this.id = id;
        }
    }

    /** One write, with all its copies. Its number is its key, its author and the path that it adds. */
    static final class Request {
        final int number;
        final Kind kind;
        /** Null for a create. */
        final Generation table;

        /** The version that a restore names. */
        int restored;
        /** The merge that it is about. */
        String merge;
        /** For an opening, the result of the merge's only task. */
        Request result;

        /** The copies that have arrived, and have not been told that nothing was written. */
        private int liveCopies;
        /** The id of the table that it created, or the version that it became. */
        private Object effect;

        private Object answer;

        private Request(int number, Kind kind, Generation table) {
            this.number = number;
            this.kind = kind;
            this.table = table;
        }

        String name() {
            return Integer.toString(number);
        }

        @Override
        public String toString() {
            return kind + " " + number;
        }
    }

    Generations(World world) {
        this.world = world;
        this.log = new DurableLog(world, NAME);
    }

    /** The table that has the name or had it last; null before the first. */
    Generation newest() {
        return newest;
    }

    boolean exists() {
        return newest != null && !newest.dropped;
    }

    Request newRequest(Kind kind, Generation table) {
        requests.add(new Request(requests.size(), kind, table));
        return requests.get(requests.size() - 1);
    }

    int requestCount() {
        return requests.size();
    }

    void follow() {
        while (log.advance((entry, slot) -> landed(entry))) {
            world.scheduler.note("a slot or record of " + NAME);
            if (log.isFree() && exists()) {
                world.truth.count("drop without a seal");
                dropNewest();
            }
        }
    }

    /** As somebody does by hand, whether or not the table has been dropped. */
    void removeFolder(Generation table) {
        follow();
        if (hasOnlyASeal(table)) {
            // Nobody may have heard of this drop yet, and its only trace goes with the folder.
            world.truth.count("seal lost before its record");
            table.dropped = false;
        }
        if (!table.dropped) {
            table.isLost = true;
            log.lose();
        }
        world.scheduler.note("the folder " + table.location + " is removed");
        world.truth.count("removed folder");
        world.store.objects().delete(world.store.objects().list(table.location + "/", "", Integer.MAX_VALUE));
    }

    /** The ids of the tables that have been dropped for good by now. A seal alone can be lost with its folder. */
    Set<String> dropped() {
        return tables.values().stream()
                .filter(table -> table.dropped && !hasOnlyASeal(table))
                .map(table -> table.id)
                .collect(Collectors.toSet());
    }

    /** Returns whether another copy had been answered by now. */
    boolean arrived(Request request) {
        request.liveCopies++;
        if (request.answer != null) {
            world.truth.count("late " + request.kind + (followsItsDrop(request) ? " after a drop" : ""));
        }
        return request.answer != null;
    }

    /** @param answer the id of a table or of a merge, a version, or true */
    void answered(Request request, Object answer) {
        Generation table = request.table;
        boolean isInTheLog =
                switch (request.kind) {
                    case CREATE, COMMIT, ALTER, RESTORE -> answer.equals(request.effect);
                    case DROP -> table.dropped;
                    case OPEN -> table.merges.contains(answer);
                    case RESULT -> true;
                    case COMMIT_MERGE -> answer.equals(table.committed.get(request.merge));
                    case ABANDON -> table.abandoned.contains(request.merge);
                };
        require(Rule.AN_ANSWER_IS_IN_THE_LOG, isInTheLog, request, answer);
        require(
                Rule.EVERY_COPY_GETS_THE_FIRST_ANSWER,
                request.answer == null || request.answer.equals(answer),
                request,
                answer);
        request.answer = answer;
        if (request.kind == Kind.DROP) {
            require(Rule.NOBODY_HEARS_OF_A_DROP_BEFORE_ITS_RECORD, !hasOnlyASeal(table), request);
            table.knownDroppedFrom = Math.min(table.knownDroppedFrom, requests.size() + 1);
        }
    }

    void refused(Request request, boolean isRepeat, ErrorCode code) {
        if (Referee.WROTE_NOTHING.contains(code)) {
            request.liveCopies--;
            require(
                    Rule.A_REFUSED_WRITE_LEAVES_NOTHING,
                    request.liveCopies > 0 || request.effect == null,
                    request,
                    code);
        }
        // The other kinds may also miss a version or a merge.
        if (code == ErrorCode.NOT_FOUND
                && Set.of(Kind.DROP, Kind.COMMIT, Kind.ALTER).contains(request.kind)) {
            require(Rule.NOBODY_HEARS_OF_A_DROP_BEFORE_ITS_RECORD, !hasOnlyASeal(request.table), request, code);
        }
        boolean meetsLoss =
                code == ErrorCode.CORRUPT && request.kind != Kind.DROP && request.table != null && request.table.isLost;
        require(Rule.ONLY_A_LOST_TABLE_IS_CORRUPT, code != ErrorCode.CORRUPT || meetsLoss, request);
        if (isRepeat && !meetsLoss && code != ErrorCode.BUSY && code != ErrorCode.OUTCOME_UNKNOWN) {
            boolean mayFindNothing =
                    switch (request.kind) {
                        case CREATE, DROP -> false;
                        case COMMIT, ALTER, RESTORE, COMMIT_MERGE -> request.table.dropped;
                        case OPEN -> request.table.dropped || hasEnded(request.table, (String) request.answer);
                        case RESULT, ABANDON -> request.table.dropped || hasEnded(request.table, request.merge);
                    };
            require(
                    Rule.EVERY_COPY_GETS_THE_FIRST_ANSWER,
                    code == ErrorCode.NOT_FOUND && mayFindNothing,
                    request,
                    code);
        }
    }

    /** @param requestsBefore the {@link #requestCount} when the plan was asked for */
    void served(int requestsBefore, String id, long version, Set<String> paths) {
        Generation table = tables.get(id);
        boolean exact =
                table != null && version < table.versions.size() && paths.equals(table.versions.get((int) version));
        require(Rule.A_PLAN_HAS_THE_FILES_OF_THE_TABLE_THAT_IT_NAMES, exact, id, version, paths);
        require(Rule.A_DROPPED_TABLE_NEVER_COMES_BACK, requestsBefore < table.knownDroppedFrom, id);
    }

    /** @param droppedBefore what was {@link #dropped} when the plan was asked for */
    void refusedPlan(Set<String> droppedBefore, LedgerlineException refusal) {
        boolean meetsLoss =
                tables.values().stream().anyMatch(table -> table.isLost && !droppedBefore.contains(table.id));
        require(
                Rule.ONLY_A_LOST_TABLE_IS_CORRUPT,
                refusal.code() != ErrorCode.CORRUPT || meetsLoss,
                "a plan",
                refusal.detail());
    }

    private boolean hasOnlyASeal(Generation table) {
        return table.equals(newest) && log.awaitsRecord();
    }

    private boolean followsItsDrop(Request repeat) {
        return (repeat.kind == Kind.CREATE ? tables.get(repeat.answer) : repeat.table).dropped;
    }

    private static boolean hasEnded(Generation table, String merge) {
        return table.abandoned.contains(merge) || table.committed.containsKey(merge);
    }

    private void landed(Entry entry) {
        if (entry instanceof Entry.Created created) {
            require(Rule.A_DROPPED_TABLE_NEVER_COMES_BACK, !tables.containsKey(created.id()), created);
            long number =
                    created.definition().keyRetention().minus(KEY_RETENTION).toSeconds();
            tookEffect(requests.get((int) number), created.id());
            newest = new Generation(
                    created.id(), log.folder().substring(0, log.folder().indexOf('/')));
            require(
                    Rule.A_FOLDER_IS_USED_ONCE,
                    tables.values().stream().noneMatch(other -> other.location.equals(newest.location)),
                    newest.location);
            tables.put(newest.id, newest);
        } else if (entry instanceof Entry.Sealed) {
            dropNewest();
        } else if (entry instanceof Entry.MergeOpened opened) {
            // All attempts with one key share this part of the id, whatever their table.
            require(Rule.A_WRITE_TAKES_EFFECT_ONCE, openings.add(opened.id().low()), opened);
            newest.merges.add(opened.id().toString());
        } else if (entry instanceof Entry.MergeAbandoned abandoned) {
            requireOpen(abandoned.id());
            newest.abandoned.add(abandoned.id().toString());
        } else if (entry instanceof Entry.Commit commit) {
            landed(commit, requests.get(Integer.parseInt(commit.author())));
        }
    }

    private void landed(Entry.Commit commit, Request request) {
        require(Rule.A_WRITE_REACHES_ONLY_THE_TABLE_THAT_IT_NAMES, newest.equals(request.table), request);
        Set<String> paths = new HashSet<>(
                newest.versions.get(request.kind == Kind.RESTORE ? request.restored : newest.versions.size() - 1));
        Request source = request;
        if (commit.merge() != null) {
            requireOpen(commit.merge());
            newest.committed.put(commit.merge().toString(), commit.version());
            source = request.result;
        }
        tookEffect(source, commit.version());
        if (source.kind == Kind.COMMIT || source.kind == Kind.RESULT) {
            paths.add(source.name());
        }
        newest.versions.add(paths);
    }

    private void dropNewest() {
        boolean asked = requests.stream()
                .anyMatch(drop -> drop.kind == Kind.DROP && newest.equals(drop.table) && drop.liveCopies > 0);
        require(Rule.A_WRITE_REACHES_ONLY_THE_TABLE_THAT_IT_NAMES, asked, "a drop of", newest.id);
        newest.dropped = true;
    }

    private void requireOpen(RunId merge) {
        require(Rule.A_MERGE_ENDS_ONCE, !hasEnded(newest, merge.toString()), merge);
    }

    private static void tookEffect(Request request, Object effect) {
        require(Rule.A_WRITE_TAKES_EFFECT_ONCE, request.effect == null, request, effect);
        require(Rule.A_REFUSED_WRITE_LEAVES_NOTHING, request.liveCopies > 0, request, effect);
        request.effect = effect;
    }

    private static void require(Rule rule, boolean kept, Object... evidence) {
        if (!kept) {
            throw new AssertionError(rule + " is broken: " + List.of(evidence));
        }
    }
}
