package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Merge;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.Resource;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.Event.Survey;
import dev.ledgerline.check.history.Event.Usage;
import dev.ledgerline.check.history.Event.Vacuumed;
import dev.ledgerline.check.history.Event.Wait;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Small histories, each with one thing wrong, for the rules that a proxy cannot easily break. */
class JudgeTest {
    private static final long RETENTION = 1_000;
    private static final DataFile FIRST = file(1);

    private final List<Event> events = new ArrayList<>(List.of(new Setup(0, RETENTION)));
    private long time = 1;

    @Test
    void aRefusedCommitInTheLogIsCaught() {
        Actions actions = adding(FIRST);
        events.add(new Proposal("busy", time, actions, true, "", Question.NONE));
        call(Question.about(Kind.COMMIT, "busy", Question.NONE), 503, "busy", Question.NONE);
        events.add(new Logged("follower", 1, actions));

        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void halfACommitIsCaught() {
        events.add(new Proposal("cut", time, adding(FIRST, file(2)), true, "", Question.NONE));
        events.add(new Logged("follower", 1, adding(FIRST)));

        assertThat(broken()).containsExactly(Promise.WHOLE);
    }

    @Test
    void twoWinnersOfARemovalAreCaught() {
        commit(1, adding(FIRST));
        commit(2, replacingFirst(2, true));
        commit(3, replacingFirst(3, true));

        assertThat(broken()).containsExactly(Promise.CONFLICTS);
    }

    @Test
    void expiryAndVacuumMustWaitForTheRetention() {
        commit(1, adding(FIRST));
        commit(2, replacingFirst(2, true));
        time += RETENTION;
        expireAndVacuumFirst();
        assertThat(broken()).isEmpty();

        time -= RETENTION / 2;
        expireAndVacuumFirst();
        assertThat(broken()).containsExactlyInAnyOrder(Promise.RETENTION, Promise.VACUUM);
    }

    @Test
    void aLiveFileThatIsGoneIsCaught() {
        commit(1, adding(FIRST));
        events.add(new Survey(10 * RETENTION, List.of(FIRST.path())));

        assertThat(broken()).containsExactly(Promise.VACUUM);
    }

    @Test
    void aLateResultThatCountsIsCaught() {
        openMerge();
        result("first", adding(file(2)));
        result("late", adding(file(3)));
        commitMerge(2, adding(file(3)));

        assertThat(broken()).containsExactly(Promise.MERGE_RESULTS);
    }

    @Test
    void aMergeThatOverlooksARemovalIsCaught() {
        mergeAcross(replacingFirst(2, true));

        assertThat(broken()).containsExactly(Promise.MERGE_CONFLICTS);
    }

    @Test
    void aMergeMayPassPackingOfFilesThatItKeeps() {
        mergeAcross(replacingFirst(2, false));

        assertThat(broken()).isEmpty();
    }

    @Test
    void onlyARepeatMayOpenAMergeAtAnOlderVersion() {
        commit(1, adding(FIRST));
        call(Question.about(Kind.OPEN_MERGE, "repeated", Question.NONE), 0, "no_answer", Question.NONE);
        commit(2, adding(file(2)));
        call(Question.about(Kind.OPEN_MERGE, "repeated", Question.NONE), 201, "ok", 1);
        assertThat(broken()).isEmpty();
        call(Question.about(Kind.OPEN_MERGE, "new", Question.NONE), 201, "ok", 1);
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void aRefusedOpeningExcusesNoOlderVersion() {
        commit(1, adding(FIRST));
        call(Question.about(Kind.OPEN_MERGE, "repeated", Question.NONE), 503, "busy", Question.NONE);
        commit(2, adding(file(2)));
        call(Question.about(Kind.OPEN_MERGE, "repeated", Question.NONE), 201, "ok", 1);
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void aVersionExpiresWithinTwoSecondsOfItsRetention() {
        commit(1, adding(FIRST));
        long replaced = time + 1;
        commit(2, adding(file(2)));
        Answer first = new Answer(200, "ok", "", 1, 1, FIRST.digest());
        long last = replaced + RETENTION + 2_000_000;
        events.add(new Call("a", last, last + 1, Question.of(Kind.PLAN).at(1), first));
        assertThat(broken()).isEmpty();
        events.add(new Call("a", last + 1, last + 2, Question.of(Kind.PLAN).at(1), first));
        assertThat(broken()).containsExactly(Promise.RETENTION);
    }

    @Test
    void aLongOutageIsAHangOnAnyMachine() {
        commit(1, adding(FIRST));
        events.add(new Wait(0, 30_000_000, Kind.COMMIT));
        assertThat(broken()).containsExactly(Promise.OUTAGE);
        events.add(new Wait(0, 30_000_001, Kind.COMMIT));
        assertThat(broken()).containsExactlyInAnyOrder(Promise.OUTAGE, Promise.NO_HANG);
    }

    @Test
    void openingsWithoutAKeyAreNoRepeatsOfEachOther() {
        commit(1, adding(FIRST));
        call(Question.of(Kind.OPEN_MERGE), 0, "no_answer", Question.NONE);
        commit(2, adding(file(2)));
        call(Question.of(Kind.OPEN_MERGE), 201, "ok", 1);
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void limitsAreHeldToTheByte() {
        commit(1, adding(FIRST));
        events.add(new Usage("a", Resource.MEMORY, 970, 1000));
        events.add(new Usage("a", Resource.LOCAL_DISK, 100, 100));
        assertThat(broken()).isEmpty();

        events.add(new Usage("b", Resource.MEMORY, 971, 1000));

        assertThat(broken()).containsExactly(Promise.MEMORY);

        events.add(new Usage("b", Resource.LOCAL_DISK, 101, 100));

        assertThat(broken()).containsExactlyInAnyOrder(Promise.MEMORY, Promise.SPILL_CAP);
    }

    @Test
    void onlyATotalFaultExcusesALongWait() {
        commit(1, adding(FIRST));
        events.add(new Wait(0, 4_000_000, Kind.COMMIT));
        events.add(new Fault(0, 2_000_000, "kill", "a", false));
        assertThat(broken()).containsExactly(Promise.OUTAGE);

        events.add(new Fault(0, 2_000_000, "power loss", "store", true));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aVersionThatExpiredUnseenFailsTheRunAndBlamesNoPromiseOfTheTable() {
        leaveOutSecondVersion();
        time += RETENTION;
        call(Question.of(Kind.PAST_CHANGES).at(1), 410, "version_expired", Question.NONE);

        assertThat(broken()).containsExactly(Promise.ALL_SEEN);
    }

    @Test
    void anUnseenVersionThatExpiredEarlyIsCaught() {
        leaveOutSecondVersion();
        call(Question.of(Kind.PAST_CHANGES).at(1), 410, "version_expired", Question.NONE);

        assertThat(broken()).containsExactlyInAnyOrder(Promise.ALL_SEEN, Promise.RETENTION);
    }

    @Test
    void aVersionThatWasNeitherServedNorExpiredIsCaught() {
        leaveOutSecondVersion();

        assertThat(broken()).containsExactlyInAnyOrder(Promise.ALL_SEEN, Promise.ONE_LOG);
    }

    @Test
    void aCommitThatWasLostBehindAnUnseenVersionIsCaught() {
        leaveOutSecondVersion();
        events.add(new Logged("follower", 3, adding(file(4))));

        assertThat(broken()).contains(Promise.DURABLE);
    }

    private void leaveOutSecondVersion() {
        commit(1, adding(FIRST));
        commit(3, adding(file(3)));
    }

    private void expireAndVacuumFirst() {
        call(Question.of(Kind.PLAN).at(1), 410, "version_expired", Question.NONE);
        events.add(new Vacuumed(time, time, List.of(FIRST.path())));
    }

    private void mergeAcross(Actions other) {
        openMerge();
        commit(2, other);
        result("only", adding(file(3)));
        commitMerge(3, adding(file(3)));
    }

    private void openMerge() {
        commit(1, adding(FIRST));
        events.add(new Merge("merge", 1, Condition.EVERYTHING, false, 1, 1));
    }

    private void result(String id, Actions actions) {
        events.add(new Proposal(id, time, actions, false, "merge", 0));
        call(Question.about(Kind.PUT_RESULT, id, 0), 200, "ok", Question.NONE);
    }

    private void commitMerge(long version, Actions actions) {
        call(Question.about(Kind.COMMIT_MERGE, "merge", Question.NONE), 200, "ok", version);
        events.add(new Logged("follower", version, actions));
    }

    private void commit(long version, Actions actions) {
        events.add(new Proposal("commit " + version, time, actions, true, "", Question.NONE));
        call(Question.about(Kind.COMMIT, "commit " + version, Question.NONE), 200, "ok", version);
    }

    private void call(Question question, int status, String code, long version) {
        events.add(new Call("a", time, time + 1, question, new Answer(status, code, "", version, 0, 0)));
        time += 2;
    }

    private Set<Promise> broken() {
        return Judge.judge(new History(events)).broken();
    }

    private static Actions replacingFirst(long size, boolean dataChange) {
        return new Actions(List.of(file(size)), List.of(FIRST.path()), dataChange);
    }

    private static Actions adding(DataFile... files) {
        return new Actions(List.of(files), List.of(), true);
    }

    private static DataFile file(long size) {
        return new DataFile("file " + size, size);
    }
}
