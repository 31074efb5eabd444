package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitEffect;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.HistoryDates;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Reads a table's past commits out of its log. Thread-safe. */
final class CommitHistory {
    private static final long COMMITS_AT_ONCE_BYTES = 1 << 20;
    private static final long VIEW_BYTES = 1024;

    private final TableLog table;

    CommitHistory(TableLog table) {
        this.table = table;
    }

    CommitView creation(TableState head) {
        table.versions().requireRetained(head, 0);
        return new CommitView(creationInfo(head), columnsAt(head, 0), List.of(), List.of());
    }

    List<CommitView> commits(TableState head, long first, long last) {
        table.versions().requireRetained(head, first);
        List<CommitView> found = new ArrayList<>();
        AtomicLong bytes = new AtomicLong();
        TableDefinition atFirst = columnsAt(head, first);
        List<CommitInfo> dated = HistoryDates.readWhile(
                table.storage(), table.versions(), head, first - 1, Math.min(last, head.version()), commit -> {
                    Change change = commit.change();
                    TableDefinition columns = found.isEmpty()
                            ? atFirst
                            : found.get(found.size() - 1).definition();
                    if (commit.definition() != null && head.hasChangedColumnsSince(first)) {
                        columns = commit.definition();
                        bytes.addAndGet(DefinitionSize.of(columns));
                    }
                    found.add(new CommitView(commit.info(), columns, open(change.adds()), open(change.removes())));
                    return bytes.addAndGet(VIEW_BYTES + commit.change().inlineBytes()) < COMMITS_AT_ONCE_BYTES;
                });
        return IntStream.range(0, found.size())
                .mapToObj(i -> found.get(i).with(dated.get(i)))
                .toList();
    }

    void requireFollowable(TableState head, long version) {
        if (version >= 0
                && version + 1 == head.oldestVersion()
                && table.versions().slotOf(head, version + 1).entries().stream()
                        .anyMatch(Entry.Recovered.class::isInstance)) {
            throw Versions.expired("Version " + version, head);
        }
    }

    /** The newest columns serve for any version since the last change of an existing one. */
    private TableDefinition columnsAt(TableState head, long version) {
        return head.hasChangedColumnsSince(version)
                ? table.at(head, version, TableState::definition)
                : head.definition();
    }

    /** Like {@link #readable}, but never passes a list off as whole that lost slots have cut short. */
    List<CommitInfo> history(TableState head, long beforeVersion, int limit) {
        List<CommitInfo> commits = readable(head, beforeVersion, limit);
        long next = Math.min(head.version(), Math.max(0, beforeVersion) - 1) - commits.size();
        if (commits.size() < limit
                && next >= head.oldestVersion()
                && table.versions().lacksRetained(head)) {
            table.versions().requireKept(head, next);
        }
        return commits;
    }

    List<CommitInfo> readable(TableState head, long beforeVersion, int limit) {
        long last = Math.min(head.version(), Math.max(0, beforeVersion) - 1);
        long first = Math.max(table.versions().oldestRetained(head), last - limit + 1);
        Deque<CommitInfo> commits = new ArrayDeque<>();
        if (first == 0 && last >= 0) {
            commits.push(creationInfo(head));
        }
        HistoryDates.read(table.storage(), table.versions(), head, Math.max(0, first - 1), last)
                .forEach(commits::push);
        return List.copyOf(commits);
    }

    /** The schema's id after each version that brought a definition. */
    Map<Long, Integer> schemaIds(TableState head, long after, long last) {
        Map<Long, Integer> ids = new HashMap<>();
        table.versions().forEach(head, after, last, commit -> {
            if (commit.definition() != null) {
                ids.put(commit.version(), commit.definition().schemaId());
            }
        });
        return ids;
    }

    private CommitInfo creationInfo(TableState head) {
        Instant time =
                Instant.ofEpochMilli(table.log().require(head.createdSlot()).timeMillis());
        return new CommitInfo(
                0,
                time,
                "create",
                null,
                null,
                0,
                0,
                false,
                0,
                0,
                null,
                CommitKind.CREATE,
                false,
                CommitEffect.NONE,
                null);
    }

    private List<Run> open(List<RunRef> refs) {
        return refs.stream().map(table.storage().runs()::open).toList();
    }
}
