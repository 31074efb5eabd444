package dev.ledgerline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Ids;
import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckerTest {
    private static final TableSpec SPEC = new TableSpec(60_000, 21_000, 21_000, Layout.FLAT, 5, 3, 1 << 20);
    private static final LoadSettings LOAD = LoadSettings.mainJob(Duration.ZERO, Duration.ZERO);

    private final Shipments table = new Shipments(SPEC);
    private final Workload workload = new Workload(table, new History.Header(SPEC, LOAD, 0));
    private final long base = new Windows(SPEC).lastVersion();

    @Test
    void writersRemoveThreeLiveFilesForEveryFourAddedAndNoneThatTheMergePlans() {
        long[] removed = LongStream.range(0, 3_000).flatMap(workload::removed).toArray();

        FileEntry entry = new FileEntry(table);
        assertThat(removed).doesNotHaveDuplicates().hasSizeBetween(21_000, 22_500);
        assertThat(Arrays.stream(removed))
                .noneMatch(table::isDeadRow)
                .noneMatch(file -> workload.merges().get(0).mayMatch(entry.moveTo(file)));
    }

    @Test
    void aRightHistoryHasNoProblems() {
        assertThat(problems(
                        commit(7, base + 1),
                        commit(2, base + 2),
                        plan(base + 1, base + 1, filesAfter(7)),
                        plan(base, base + 2, filesAfter(7, 2))))
                .isEmpty();
    }

    @Test
    void aPlanWithAFileMissingOrSwappedIsCaught() {
        Set<Long> lacking = filesAfter(7);
        lacking.remove(workload.firstAdded(7));
        Set<Long> swapped = new TreeSet<>(lacking);
        swapped.add(workload.removed(7).findFirst().orElseThrow());

        assertThat(problems(commit(7, base + 1), plan(base, base + 1, lacking), plan(base, base + 1, swapped)))
                .hasSize(2);
    }

    @Test
    void aPlanByKeyMayHaveOneLiveFalseFileForEveryTenKeys() {
        long live = table.livePosition(30_000);
        long dead = LongStream.range(30_000, 30_010)
                .filter(table::isDeadRow)
                .findFirst()
                .orElseThrow();

        assertThat(problemsOfTenKeys(List.of(live))).isEmpty();
        assertThat(problemsOfTenKeys(List.of(dead))).singleElement().asString().contains("gave");
        assertThat(problemsOfTenKeys(List.of(live, table.livePosition(30_001))))
                .containsExactly("The plans for 10 keys had 2 false files.");
    }

    @Test
    void aStalePlanIsCaughtEvenIfItsFilesAreRightForItsVersion() {
        assertThat(problems(commit(7, base + 1), plan(base + 1, base, filesAfter())))
                .singleElement()
                .asString()
                .contains("was answered with version");
    }

    @Test
    void aVersionGivenTwiceOrSkippedIsCaught() {
        assertThat(problems(commit(0, base + 1), commit(1, base + 1)))
                .singleElement()
                .asString()
                .contains("two commits");
        assertThat(problems(commit(0, base + 1), commit(1, base + 3)))
                .singleElement()
                .asString()
                .contains("Nobody");
    }

    @Test
    void aCommitThatWasAppliedTwiceIsCaughtEvenAtTheEnd() {
        assertThat(problems(commit(7, base + 1), plan(base, base + 2, filesAfter(7))))
                .singleElement()
                .asString()
                .contains("Nobody was acknowledged with version " + (base + 2));
        assertThat(problems(commit(7, base + 1), commit(7, base + 2)))
                .singleElement()
                .asString()
                .contains("two versions");
    }

    @Test
    void aCommitThatWasLostBetweenTwoRunsIsCaught() {
        History first = history(commit(7, base + 1));
        History second = new History(
                new History.Header(SPEC, LOAD, base, first.header()), List.of(plan(base, base, filesAfter())), first);

        assertThat(Checker.problems(second)).singleElement().asString().contains("began at version " + base);
    }

    @Test
    void aTaskThatGaveOtherFilesWhenItWasRedoneIsCaught() {
        Observation opening =
                new Observation(RequestClass.MERGE_PLAN, 0, Query.ALL, 0, 0, 0, base, base, null, 0, null);

        assertThat(problems(opening, task(5), task(5))).isEmpty();
        assertThat(problems(opening, task(4), task(5))).hasSize(1);
    }

    @Test
    void aFleetFailsIfNothingWasRecordedOrNobodyReadItsCommitsBack() {
        Observation readBack = timed(RequestClass.FINAL_CHECK, 9, 10, base + 1);

        assertThat(passes(history(commit(7, base + 1), readBack))).isTrue();
        assertThat(passes(history(commit(7, base + 1)))).isFalse();
        assertThat(passes(history())).isFalse();
    }

    @Test
    void aCommitThatGaveUpOwnsItsRepeatsVersionAndStillFailsTheRun() {
        Observation gaveUp = new Observation(RequestClass.COMMIT, 7, null, 0, 60_000_000, 0, base, -1, null, 9, "lost");
        Observation plan = plan(base, base + 2, filesAfter(7, 2));

        assertThat(problems(gaveUp, commit(2, base + 2), plan)).hasSize(3);
        assertThat(problems(gaveUp.settledAt(base + 1), commit(2, base + 2), plan))
                .singleElement()
                .asString()
                .contains("failed after 60.0 s", "told version " + (base + 1));
        assertThat(problems(gaveUp.settledAt(base + 3), commit(2, base + 2), plan))
                .hasSize(3);
    }

    @Test
    void anAnswerOlderThanAnotherClientsIsCaughtUnlessTheClocksCanExplainIt() {
        History history = history(
                timed(RequestClass.COMMIT, 0, 100, base + 1),
                timed(RequestClass.NEEDLE, 90, 400, base),
                timed(RequestClass.OLDER_VERSION, 300, 310, base),
                timed(RequestClass.MINUTES, 200, 210, base));

        assertThat(RealTime.problems(history, Duration.ofMillis(50)))
                .singleElement()
                .asString()
                .contains("minutes", "another client had seen " + (base + 1));
        assertThat(RealTime.problems(history, Duration.ofMillis(150))).isEmpty();
    }

    @Test
    void theReportNamesTheLongestPauseBetweenAcknowledgements() {
        StringWriter text = new StringWriter();
        new Report(history(
                        timed(RequestClass.COMMIT, 0, 1_000, base + 1),
                        timed(RequestClass.COMMIT, 0, 3_600, base + 3),
                        timed(RequestClass.COMMIT, 0, 1_200, base + 2)))
                .printFigures(new PrintWriter(text));

        assertThat(text.toString()).contains("acknowledgements: 2.40 s, from second 1.2");
    }

    private static boolean passes(History history) {
        return new Report(history).printVerdict(new PrintWriter(new StringWriter()), Duration.ZERO);
    }

    private List<String> problemsOfTenKeys(List<Long> falseFilesOfTheFirst) {
        TableSpec spec = SPEC.withIds(Ids.ASCENDING);
        List<Observation> plans = LongStream.range(0, 10)
                .mapToObj(rank -> {
                    long id = new Shipments(spec).journeys().id(rank);
                    Query query = Query.range(Columns.SHIPMENT_ID, id, id);
                    Fingerprint answer = Oracle.afterAppends(spec, 1, 0)
                            .answer(query, base)
                            .withFalseFiles(rank == 0 ? falseFilesOfTheFirst : List.of());
                    return new Observation(RequestClass.NEEDLE, 0, query, 0, 0, 0, base, base, answer, 0, null);
                })
                .toList();
        return Checker.problems(new History(new History.Header(spec, LOAD, base), plans));
    }

    private Observation task(long files) {
        return new Observation(
                RequestClass.MERGE_TASK, 0, null, 0, 0, 0, base, base, new Fingerprint(files, 1), 0, null);
    }

    private Observation timed(RequestClass type, long dueMillis, long endMillis, long version) {
        return new Observation(
                type, 0, null, dueMillis * 1_000, (endMillis - dueMillis) * 1_000, 0, base, version, null, 0, null);
    }

    private History history(Observation... observations) {
        return new History(new History.Header(SPEC, LOAD, base), List.of(observations));
    }

    private Set<Long> filesAfter(long... commits) {
        Set<Long> files = new TreeSet<>();
        LongStream.range(0, SPEC.rows()).filter(file -> !table.isDeadRow(file)).forEach(files::add);
        for (long commit : commits) {
            workload.added(commit).forEach(files::add);
            workload.removed(commit).forEach(files::remove);
        }
        return files;
    }

    private Observation commit(long number, long version) {
        return new Observation(RequestClass.COMMIT, number, null, 0, 0, 0, base, version, null, 0, null);
    }

    private Observation plan(long floor, long version, Set<Long> files) {
        Fingerprint.Builder answer = new Fingerprint.Builder();
        files.forEach(file -> answer.add(table, file));
        return new Observation(RequestClass.WHOLE_DAY, 0, Query.ALL, 0, 0, 0, floor, version, answer.build(), 0, null);
    }

    private List<String> problems(Observation... observations) {
        return Checker.problems(history(observations));
    }
}
