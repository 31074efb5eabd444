package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The table's versions, and the proposals that they came from. It is what the followers saw, with the acknowledged
 * commits in any gap that they left. It ends before the first version that neither accounts for.
 */
final class Log {
    private final List<Actions> versions = new ArrayList<>();
    private final List<List<Proposal>> sourcesByVersion = new ArrayList<>();
    private final Map<String, Proposal> proposals = new HashMap<>();
    private final Map<Long, Proposal> proposalsBySize = new HashMap<>();
    private final Map<String, List<Long>> landings = new HashMap<>();

    private final NavigableMap<Long, Actions> known;
    private final long stated;

    Log(History history, Verdict verdict) {
        for (Proposal proposal : history.all(Proposal.class)) {
            proposals.put(proposal.id(), proposal);
            proposal.actions().adds().forEach(file -> proposalsBySize.put(file.size(), proposal));
        }
        known = knownVersions(history, verdict);
        Actions next = Actions.NONE;
        while (next != null) {
            versions.add(next);
            sourcesByVersion.add(trace(next));
            long version = newest();
            sources(version).forEach(source -> landings.computeIfAbsent(source.id(), id -> new ArrayList<>())
                    .add(version));
            next = known.get(version + 1);
        }
        stated = history.all(Call.class).stream()
                .mapToLong(call -> call.answer().version())
                .max()
                .orElse(0);
        verdict.expect(Promise.ALL_SEEN, !known.isEmpty(), "nobody saw any version");
    }

    private NavigableMap<Long, Actions> knownVersions(History history, Verdict verdict) {
        NavigableMap<Long, Actions> known = new TreeMap<>();
        for (Logged logged : history.all(Logged.class)) {
            Actions other = known.computeIfAbsent(logged.version(), version -> logged.actions());
            verdict.expect(
                    Promise.ONE_LOG, other.matches(logged.actions()), "followers differ on version", logged.version());
        }
        for (Call call : history.calls(Kind.COMMIT)) {
            if (call.answer().succeeded()) {
                known.putIfAbsent(call.answer().version(), proposalOf(call).actions());
            }
        }
        return known;
    }

    boolean isComplete() {
        return stated <= newest() && newest() > 0;
    }

    /** The versions that replies imply, and that neither a follower nor an acknowledgement accounts for. */
    long[] unseen() {
        return LongStream.rangeClosed(1, Math.max(1, stated))
                .filter(version -> !known.containsKey(version))
                .toArray();
    }

    /** Whether an acknowledged commit is its version, which may lie behind a gap. */
    boolean holds(Call commit) {
        return proposalOf(commit)
                .actions()
                .matches(known.getOrDefault(commit.answer().version(), Actions.NONE));
    }

    /** Like {@link #notBefore}, for a version that may lie in a gap or behind one. */
    long lastSentUpTo(long version) {
        return known.headMap(version, true).values().stream()
                .flatMap(actions -> trace(actions).stream())
                .mapToLong(Proposal::time)
                .max()
                .orElse(0);
    }

    long newest() {
        return versions.size() - 1L;
    }

    Actions at(long version) {
        return versions.get((int) version);
    }

    Proposal proposalOf(Call call) {
        return Objects.requireNonNull(proposals.get(call.question().subject()));
    }

    /** The proposals that any of a version's adds came from. */
    List<Proposal> sources(long version) {
        return sourcesByVersion.get((int) version);
    }

    private List<Proposal> trace(Actions actions) {
        Map<String, Proposal> sources = new LinkedHashMap<>();
        actions.adds().stream()
                .map(file -> proposalsBySize.get(file.size()))
                .filter(Objects::nonNull)
                .forEach(source -> sources.put(source.id(), source));
        return List.copyOf(sources.values());
    }

    /** The versions in which any of a proposal's adds appear. */
    List<Long> landings(Proposal proposal) {
        return landings.getOrDefault(proposal.id(), List.of());
    }

    boolean isMerge(long version) {
        return sources(version).stream().anyMatch(source -> !source.merge().isEmpty());
    }

    /** A time before which this version cannot have existed. */
    long notBefore(long version) {
        return sources(version).stream().mapToLong(Proposal::time).max().orElse(0);
    }
}
