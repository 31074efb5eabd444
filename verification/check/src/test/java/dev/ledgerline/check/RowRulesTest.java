package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Backdated;
import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Gone;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.OpenMerges;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.RowVersion;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.RowWork;
import dev.ledgerline.check.history.RowWork.Row;
import dev.ledgerline.check.history.RowWork.Verb;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small histories of real rows, each with one thing wrong. */
class RowRulesTest {
    private static final long RETENTION = 1_000;
    private static final String NOT_REPEATED =
            "The folder lacks the file a.parquet of this write. This attempt to commit was not sent.";
    private static final Row FIRST = new Row(1, 1);
    private static final Row REVISED = new Row(1, 2);

    private final List<Event> events = new ArrayList<>(List.of(new Setup(0, RETENTION)));
    private final RowWork append = RowWork.of(Verb.APPEND, List.of(FIRST));
    private long time = 1;

    @BeforeEach
    void appendOneRow() {
        Actions actions = new Actions(List.of(new DataFile("a", 1)), List.of(), true);
        events.add(new Proposal("a", 0, actions, true, "", Question.NONE));
        events.add(new Logged("follower", 1, actions));
        land(append, 0, 1);
    }

    @Test
    void aConditionalMergeMustSpareNewerRows() {
        land(RowWork.of(Verb.MERGE, List.of(REVISED)), 0, 2);
        land(RowWork.of(Verb.MERGE_IF_NEWER, List.of(FIRST)), 0, 3);
        query(3, REVISED);
        assertThat(broken()).isEmpty();

        query(3, FIRST);
        assertThat(broken()).containsExactly(Promise.EXACT_ROWS);
    }

    @Test
    void aKilledMergeMayTakeEffect() {
        land(RowWork.of(Verb.MERGE, List.of(REVISED)), Command.KILLED, 2);
        query(2, REVISED);
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRowThatPackingLostIsCaught() {
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 2);
        query(2);
        assertThat(broken()).containsExactly(Promise.EXACT_ROWS);
    }

    @Test
    void aDoubledRowIsCaught() {
        query(1, FIRST, FIRST);
        assertThat(broken()).containsExactly(Promise.EXACT_ROWS);
    }

    @Test
    void aBatchThatLandsTwiceIsCaught() {
        land(append.again(), 0, 2);
        assertThat(broken()).containsExactly(Promise.ROWS_ONCE);
    }

    @Test
    void aConfirmedMergeThatIsNotInTheLogIsCaught() {
        run(RowWork.of(Verb.MERGE, List.of(REVISED)), 0, 1);
        assertThat(broken()).containsExactly(Promise.ROWS_ONCE);
    }

    @Test
    void aRefusedDeleteThatIsInTheLogIsCaught() {
        events.add(new Fault(time, time, "kill", "all", true));
        land(RowWork.of(Verb.DELETE, List.of(FIRST)), 5, 2);
        assertThat(broken()).containsExactly(Promise.ROWS_ONCE);
    }

    @Test
    void aStaleQueryIsCaught() {
        query(0);
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void aFileMayGoOnlyAfterItsRemovalHasExpired() {
        long removed = time;
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 2, "file 1");
        events.add(new Gone(removed + RETENTION, "file 1"));
        assertThat(broken()).isEmpty();
        events.add(new Gone(removed + RETENTION - 1, "file 1"));
        assertThat(broken()).containsExactly(Promise.ROW_FILES);
    }

    @Test
    void aLiveFileThatIsGoneIsCaught() {
        events.add(new Gone(10 * RETENTION, "file 1"));
        assertThat(broken()).containsExactly(Promise.ROW_FILES);
    }

    @Test
    void aRetainedVersionThatCannotBeQueriedIsCaught() {
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 2);
        run(RowWork.query(1, 0, 9), 1, Question.NONE);
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "The merge 1-a was abandoned. Nothing was changed.",
                "Merge 1-a was abandoned or has expired.",
                "There is no open merge 1-a. It may have been abandoned or have expired.",
                "Another process has ended the merge. The history shows how."
            })
    void onlyAMergeThatRanForLongMayHaveBeenAbandoned(String said) {
        failMerge(Command.ABANDONED_AFTER, said);
        assertThat(broken()).isEmpty();
        failMerge(Command.ABANDONED_AFTER.minusMillis(1), said);
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aLongMergeThatFailsForAnotherReasonIsCaught() {
        failMerge(Command.ABANDONED_AFTER, "The merge names one path twice.");
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            QUERY    | 3 | Version 1 is older than the table's retention of 1ms. Read a newer version.
            OPTIMIZE | 3 | The version that was read, 1, is older than the table's retention of 1ms.
            DELETE   | 1 | IO Error: Cannot open file "/store/t/file 1": No such file or directory
            MERGE    | 1 | Workers have failed one task three times. The stored object t/file 1 is damaged: it is missing.
            """)
    void aCommandMayLoseItsVersionOrItsFilesOnlyAfterTheRetention(Verb verb, int status, String said) {
        Command early = failure(verb, RETENTION - 1, status, said);
        failBesidePacking(verb, RETENTION, status, said);
        assertThat(broken()).isEmpty();
        events.add(early);
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            QUERY    | 1 | java.lang.NullPointerException
            QUERY    | 3 | There is no table t.
            QUERY    | 7 | The token was refused.
            DELETE   | 2 | The request is not valid HTTP.
            OPTIMIZE | 1 | The stored object t/file 2 is damaged: it is missing.
            OPTIMIZE | 1 | No magic bytes found at end of file 1
            MERGE    | 1 | Workers have failed one task three times. Version 1 is older than the table's retention.
            APPEND   | 3 | Version 1 is older than the table's retention of 1ms.
            VACUUM   | 1 | The stored object t/file 1 is damaged: it is missing.
            """)
    void anExpiredVersionExcusesNothingElse(Verb verb, int status, String said) {
        failBesidePacking(verb, RETENTION, status, said);
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aCommandThatMissesAFileWhichItsVersionNoLongerHadIsCaught() {
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 2, "file 1");
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 3);
        events.add(new Command(
                time, 9 * RETENTION, RowWork.query(2, 0, 9), 1, Question.NONE, List.of(), "file 1: it is missing"));
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aCommandThatNeverEndsIsAHang() {
        failBesidePacking(Verb.QUERY, RETENTION, Command.OVERDUE, "");
        assertThat(broken()).containsExactly(Promise.NO_HANG);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void onlyALongOrTotalOutageExcusesADelayOrADoubt(int status) {
        events.add(failure(Verb.MERGE, 60_000_000, status, ""));
        assertThat(broken()).containsExactly(Promise.SOUND);
        events.add(new Fault(time, time + 1, "kill", "a", false));
        assertThat(broken()).isEmpty();
        events.add(failure(Verb.MERGE, 10, status, ""));
        assertThat(broken()).containsExactly(Promise.SOUND);
        events.add(new Fault(time, time + 1, "kill", "all", true));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aMergeConflictsOnlyWithAnotherRewrite() {
        events.add(failure(Verb.MERGE, 10, 4, ""));
        land(RowWork.of(Verb.APPEND, List.of(new Row(2, 1))), 0, 2);
        assertThat(broken()).containsExactly(Promise.SOUND);
        land(RowWork.of(Verb.DELETE, List.of(FIRST)), 0, 3);
        assertThat(broken()).isEmpty();
    }

    @Test
    void anAppendConflictsOnlyIfItsNoteMayHaveBeenVacuumed() {
        long start = time;
        failBesidePacking(Verb.APPEND, 10, 4, "");
        assertThat(broken()).containsExactly(Promise.SOUND);
        events.add(new Backdated(start + 1, start + 2));
        assertThat(broken()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "APPEND,   true,  true,  true,  true",
        "OPTIMIZE, true,  true,  true,  true",
        "MERGE,    true,  true,  true,  false",
        "APPEND,   false, true,  true,  false",
        "APPEND,   true,  false, true,  false",
        "APPEND,   true,  true,  false, false"
    })
    void aWriterGivesUpAtOnceOnlyIfItMayHaveLostBothAFileAndAReply(
            Verb verb, boolean backdated, boolean fault, boolean namesFile, boolean excused) {
        events.add(failure(verb, 10, 6, namesFile ? NOT_REPEATED : "The write may have happened."));
        if (backdated) {
            events.add(new Backdated(time + 1, time + 2));
        }
        if (fault) {
            events.add(new Fault(time + 3, time + 4, "kill", "a", false));
        }
        assertThat(broken()).isEqualTo(excused ? Set.of() : Set.of(Promise.SOUND));
    }

    @Test
    void aWriterThatGaveUpMustStillNotLandTwiceOrWithoutItsFile() {
        RowWork repeat = append.again();
        events.add(new Command(time, time + 10, repeat, 6, Question.NONE, List.of(), NOT_REPEATED));
        events.add(new Backdated(time + 1, time + 2));
        events.add(new Fault(time + 3, time + 4, "kill", "a", false));
        assertThat(broken()).isEmpty();

        events.add(new RowVersion(2, time + 5, repeat.author(), List.of("file 2"), List.of()));
        events.add(new Gone(time + 6, "file 2"));
        assertThat(broken()).containsExactlyInAnyOrder(Promise.ROWS_ONCE, Promise.ROW_FILES);
    }

    @Test
    void aFailedMergeHoldsPackingBackOnlyUntilItIsAbandoned() {
        run(RowWork.of(Verb.MERGE, List.of(REVISED)), Command.KILLED, Question.NONE);
        time += Command.ABANDONED_AFTER.toMillis() * 1000;
        events.add(new OpenMerges(time++, time++, List.of("orphan")));
        events.add(failure(Verb.OPTIMIZE, 0, 4, "Packed nothing"));
        assertThat(broken()).isEmpty();

        events.add(new OpenMerges(time++, time++, List.of()));
        events.add(failure(Verb.OPTIMIZE, 0, 4, "Packed nothing"));
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aPausedCoordinatorMayOpenAKilledCommandsMergeMuchLater() {
        long paused = time++;
        run(RowWork.of(Verb.MERGE, List.of(REVISED)), Command.KILLED, Question.NONE);
        time += Command.ABANDONED_AFTER.toMillis() * 1000;
        events.add(new OpenMerges(time++, time++, List.of()));
        events.add(new Fault(paused, time++, "pause", "a", false));
        events.add(failure(Verb.OPTIMIZE, 0, 4, "Packed nothing"));

        assertThat(broken()).isEmpty();
    }

    /** The command begins at version 1, just as version 2 removes its file. */
    private void failBesidePacking(Verb verb, long micros, int status, String said) {
        Command failure = failure(verb, micros, status, said);
        land(RowWork.of(Verb.OPTIMIZE, List.of()), 0, 2, "file 1");
        events.add(failure);
    }

    private Command failure(Verb verb, long micros, int status, String said) {
        return new Command(time, time + micros, RowWork.of(verb, List.of()), status, Question.NONE, List.of(), said);
    }

    private void failMerge(Duration after, String said) {
        RowWork merge = RowWork.of(Verb.MERGE, List.of(REVISED));
        events.add(new Command(time, time + after.toMillis() * 1000, merge, 3, Question.NONE, List.of(), said));
    }

    private void land(RowWork work, int status, long version, String... removes) {
        events.add(new RowVersion(version, time, work.author(), List.of("file " + version), List.of(removes)));
        run(work, status, status == 0 ? version : Question.NONE);
    }

    private void query(long version, Row... found) {
        run(RowWork.query(Question.NONE, 0, 9), 0, version, found);
    }

    private void run(RowWork work, int status, long version, Row... found) {
        events.add(new Command(time, time + 1, work, status, version, List.of(found), ""));
        time += 2;
    }

    private Set<Promise> broken() {
        return Judge.judge(new History(events)).broken();
    }
}
