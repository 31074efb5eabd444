package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Delivery;
import dev.ledgerline.check.history.Event.TableVersion;
import dev.ledgerline.check.history.Event.Write;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The promises about late copies, table ids, restores and epochs, on the name that is dropped and created again. */
final class ReusedNameRules {
    private static final long NEVER = Long.MAX_VALUE;
    private static final Set<Kind> MAKE_VERSIONS = Set.of(Kind.COMMIT, Kind.ALTER, Kind.RESTORE, Kind.COMMIT_MERGE);
    private static final Set<Kind> READS = Set.of(Kind.DESCRIBE, Kind.PLAN, Kind.LIST_MERGES);

    private final Verdict verdict;
    private final Map<String, Write> writes = new HashMap<>();
    private final List<Delivery> deliveries;
    private final Generations generations;

    // The earliest such moments, by the id of a table or of the write that opened a merge.
    private final Map<String, Long> knownToExist = new HashMap<>();
    private final Map<String, Long> mayBeEnded = new HashMap<>();
    private final Map<String, Long> knownToBeEnded = new HashMap<>();

    private final Map<String, String> openingOfMerge = new HashMap<>();
    private final Map<String, String> createOfTable = new HashMap<>();

    ReusedNameRules(History history, Verdict verdict) {
        this.verdict = verdict;
        history.all(Write.class).forEach(write -> writes.put(write.id(), write));
        deliveries = history.all(Delivery.class).stream()
                .sorted(Comparator.comparingLong(delivery -> delivery.call().end()))
                .toList();
        generations = new Generations(history.all(TableVersion.class), writes, verdict);
        deliveries.forEach(this::learnFrom);
    }

    private void learnFrom(Delivery delivery) {
        Call call = delivery.call();
        Write write = writes.get(call.question().subject());
        if (!delivery.table().isEmpty()) {
            knownToExist.putIfAbsent(delivery.table(), call.end());
        }
        if (write == null) {
            return;
        }
        delivery.merges().forEach(merge -> openingOfMerge.put(merge, write.id()));
        if (Set.of(Kind.DROP, Kind.COMMIT_MERGE, Kind.ABANDON_MERGE).contains(write.kind())) {
            String ended = write.kind() == Kind.DROP ? write.table() : write.opening();
            mayBeEnded.merge(ended, call.start(), Math::min);
            if (call.answer().succeeded()) {
                knownToBeEnded.putIfAbsent(ended, call.end());
            }
        }
    }

    void check() {
        Map<String, List<Delivery>> copies = deliveries.stream()
                .collect(Collectors.groupingBy(
                        delivery -> delivery.call().question().subject()));
        writes.values().forEach(write -> checkWrite(write, copies.getOrDefault(write.id(), List.of())));
        Map<String, List<Call>> callsByTable = deliveries.stream()
                .collect(Collectors.groupingBy(
                        Delivery::table, Collectors.mapping(Delivery::call, Collectors.toList())));
        for (Delivery read : deliveries) {
            Question question = read.call().question();
            if (READS.contains(question.kind()) && question.version() == Question.NONE) {
                checkWhichTable(read);
                if (read.call().answer().succeeded()) {
                    checkContents(read, callsByTable.getOrDefault(read.table(), List.of()));
                }
            }
        }
    }

    private void checkWrite(Write write, List<Delivery> copies) {
        List<TableVersion> landings = generations.landings(write.opening().isEmpty() ? write.id() : write.opening());
        verdict.expect(Promise.LATE_COPIES, landings.size() <= 1, write, "became", landings);
        if (write.opening().isEmpty()
                && copies.stream().allMatch(copy -> copy.call().answer().wroteNothing())) {
            verdict.expect(Promise.REFUSALS, landings.isEmpty(), landings, "came from", copies);
        }
        List<Delivery> successes =
                copies.stream().filter(copy -> copy.call().answer().succeeded()).toList();
        for (Delivery success : successes) {
            checkSuccess(write, success, landings);
            verdict.expect(
                    Promise.LATE_COPIES,
                    outcome(success).equals(outcome(successes.get(0))),
                    success,
                    "follows",
                    successes.get(0));
        }
        for (Delivery copy : copies) {
            Answer answer = copy.call().answer();
            boolean isRepeat = !successes.isEmpty()
                    && copy.call().start() > successes.get(0).call().end();
            if (isRepeat && answer.settled() && !answer.succeeded()) {
                verdict.expect(
                        Promise.LATE_COPIES,
                        answer.status() == 404
                                && mayFindNothing(write, copy.call().end()),
                        "a repeat was refused:",
                        copy);
            }
        }
    }

    /** What all successful copies of a write must agree on. */
    private static List<Object> outcome(Delivery copy) {
        long version = copy.skipped() ? Question.NONE : copy.call().answer().version();
        return List.of(copy.table(), version, copy.skipped(), copy.merges());
    }

    /** The repeat of a create or a drop always succeeds. Others need their table, and all but a commit their merge. */
    private boolean mayFindNothing(Write write, long time) {
        return switch (write.kind()) {
            case CREATE, DROP -> false;
            case OPEN_MERGE -> mayHaveEnded(write.table(), time) || mayHaveEnded(write.id(), time);
            case PUT_RESULT, ABANDON_MERGE -> mayHaveEnded(write.table(), time) || mayHaveEnded(write.opening(), time);
            default -> mayHaveEnded(write.table(), time);
        };
    }

    private void checkSuccess(Write write, Delivery success, List<TableVersion> landings) {
        long version = success.call().answer().version();
        if (write.kind() == Kind.CREATE) {
            String first = createOfTable.computeIfAbsent(success.table(), table -> write.id());
            verdict.expect(Promise.ONE_TABLE, first.equals(write.id()), success, "has the table of write", first);
        } else {
            verdict.expect(Promise.ONE_TABLE, success.table().equals(write.table()), write, "got", success);
        }
        if (write.kind() == Kind.ABANDON_MERGE) {
            verdict.expect(Promise.MERGE_ENDS, landings.isEmpty(), landings, "despite", success);
        } else if (success.skipped()) {
            boolean hasEpoch = generations.at(success.table(), version).stream()
                    .allMatch(state -> state.epoch() >= write.number());
            verdict.expect(
                    Promise.EPOCHS, hasEpoch && landings.isEmpty(), write, "became", landings, "and got", success);
        } else if (MAKE_VERSIONS.contains(write.kind())
                && generations.at(success.table(), version).isPresent()) {
            verdict.expect(
                    write.kind() == Kind.COMMIT && write.number() != Question.NONE ? Promise.EPOCHS : Promise.DURABLE,
                    landings.stream().anyMatch(landing -> landing.version() == version),
                    write,
                    "became",
                    landings,
                    "and got",
                    success);
        }
    }

    /** A read that names no table finds the one that was created and not dropped. */
    private void checkWhichTable(Delivery read) {
        Call call = read.call();
        if (!call.answer().succeeded() && call.answer().status() != 404) {
            return;
        }
        verdict.expect(Promise.ONE_TABLE, !hasEnded(read.table(), call.start()), "a dropped table answered", read);
        List<String> lost = knownToExist.entrySet().stream()
                .filter(table -> table.getValue() < call.start())
                .map(Map.Entry::getKey)
                .filter(table -> !table.equals(read.table()) && !mayHaveEnded(table, call.end()))
                .toList();
        verdict.expect(Promise.ONE_TABLE, lost.isEmpty(), "nobody had dropped", lost, "before", read);
    }

    private void checkContents(Delivery read, List<Call> callsToItsTable) {
        Call call = read.call();
        Answer answer = call.answer();
        if (call.question().kind() == Kind.LIST_MERGES) {
            boolean revived = read.merges().stream()
                    .map(openingOfMerge::get)
                    .filter(Objects::nonNull)
                    .anyMatch(opening -> hasEnded(opening, call.start()));
            verdict.expect(Promise.MERGE_ENDS, !revived, "a merge that had ended is open in", read);
            return;
        }
        long known = callsToItsTable.stream()
                .filter(earlier -> earlier.end() < call.start())
                .mapToLong(earlier -> earlier.answer().version())
                .max()
                .orElse(0);
        verdict.expect(Promise.NEVER_BACKWARDS, answer.version() >= known, "version", known, "was known before", read);
        generations.at(read.table(), answer.version()).ifPresent(state -> {
            boolean isPlan = call.question().kind() == Kind.PLAN;
            long digest =
                    state.files().values().stream().mapToLong(DataFile::digest).sum();
            verdict.expect(
                    Promise.EXACT_READS,
                    answer.files() == state.files().size() && (!isPlan || answer.digest() == digest),
                    "the replay has",
                    state.files().size(),
                    "files for",
                    read);
            if (!isPlan) {
                verdict.expect(
                        Promise.EPOCHS,
                        read.epoch() == state.epoch(),
                        "the replay has epoch",
                        state.epoch(),
                        "for",
                        read);
            }
        });
    }

    private boolean mayHaveEnded(String tableOrOpening, long time) {
        return mayBeEnded.getOrDefault(tableOrOpening, NEVER) < time;
    }

    private boolean hasEnded(String tableOrOpening, long time) {
        return knownToBeEnded.getOrDefault(tableOrOpening, NEVER) < time;
    }
}
