package dev.ledgerline.check;

import static dev.ledgerline.check.history.Question.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Delivery;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.Event.TableVersion;
import dev.ledgerline.check.history.Event.Write;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small histories of the name that is dropped and created again, each with one thing wrong. */
class ReusedNameRulesTest {
    private final List<Event> events = new ArrayList<>();
    private long time = 1;
    private Write create;

    @BeforeEach
    void createTheFirstTable() {
        events.add(new Setup(0, 1_000));
        events.add(new Proposal("main", 0, adding("main"), true, "", NONE));
        events.add(new Logged("follower", 1, adding("main")));
        create = write(Kind.CREATE, "", "", Actions.NONE, NONE);
        succeed(create, "first", 0);
    }

    @Test
    void aLateCreateMayNameItsDroppedTableButNotBringItBack() {
        succeed(write(Kind.DROP, "first", "", Actions.NONE, NONE), "first", NONE);
        succeed(create, "first", 0);
        read(Kind.DESCRIBE, 404, "", List.of());
        assertThat(broken()).isEmpty();

        read(Kind.DESCRIBE, 200, "first", List.of());
        assertThat(broken()).containsExactly(Promise.ONE_TABLE);
    }

    @Test
    void aLateCreateThatMakesAnotherTableIsCaught() {
        succeed(create, "second", 0);
        assertThat(broken()).containsExactly(Promise.LATE_COPIES);
    }

    @Test
    void aTableThatGoesWithoutItsDropIsCaught() {
        read(Kind.DESCRIBE, 404, "", List.of());
        assertThat(broken()).containsExactly(Promise.ONE_TABLE);
    }

    @Test
    void anAlterationThatLandsTwiceIsCaught() {
        Write alter = write(Kind.ALTER, "first", "", Actions.NONE, NONE);
        land(alter, 1, Actions.NONE);
        events.add(new TableVersion("first", 2, alter.id(), Actions.NONE));
        assertThat(broken()).containsExactly(Promise.LATE_COPIES);
    }

    @Test
    void anAbandonedMergeThatIsOpenAgainIsCaught() {
        Write opening = write(Kind.OPEN_MERGE, "first", "", Actions.NONE, NONE);
        deliver(Question.about(Kind.OPEN_MERGE, opening.id(), NONE), 201, "first", 0, false, List.of("merge"));
        read(Kind.LIST_MERGES, 200, "first", List.of("merge"));
        succeed(write(Kind.ABANDON_MERGE, "first", opening.id(), Actions.NONE, NONE), "first", NONE);
        assertThat(broken()).isEmpty();

        read(Kind.LIST_MERGES, 200, "first", List.of("merge"));
        assertThat(broken()).containsExactly(Promise.MERGE_ENDS);
    }

    @Test
    void aRestoreThatKeepsARacingCommitIsCaught() {
        commit(1, "old", NONE);
        Write restore = write(Kind.RESTORE, "first", "", Actions.NONE, 0);
        commit(2, "racing", NONE);
        land(restore, 3, removing("old"));
        assertThat(broken()).containsExactly(Promise.RESTORES);
    }

    @Test
    void anEpochIsSkippedOnlyUntilARestoreHasUndoneIt() {
        commit(1, "a", 1);
        commit(2, "wrong", 2);
        skip(2, 2);
        land(write(Kind.RESTORE, "first", "", Actions.NONE, 1), 3, removing("wrong"));
        assertThat(broken()).isEmpty();

        skip(2, 3);
        assertThat(broken()).containsExactly(Promise.EPOCHS);
    }

    @Test
    void anEpochThatLandsTwiceIsCaught() {
        commit(1, "a", 1);
        commit(2, "b", 1);
        assertThat(broken()).containsExactly(Promise.EPOCHS);
    }

    private void commit(long version, String path, long epoch) {
        land(write(Kind.COMMIT, "first", "", adding(path), epoch), version, adding(path));
    }

    private void skip(long epoch, long version) {
        Write write = write(Kind.COMMIT, "first", "", adding("corrected"), epoch);
        deliver(Question.about(Kind.COMMIT, write.id(), NONE), 200, "first", version, true, List.of());
    }

    private void land(Write write, long version, Actions actions) {
        succeed(write, "first", version);
        events.add(new TableVersion("first", version, write.id(), actions));
    }

    private Write write(Kind kind, String table, String opening, Actions actions, long number) {
        Write write = new Write("write " + events.size(), kind, table, opening, actions, number);
        events.add(write);
        return write;
    }

    private void succeed(Write write, String table, long version) {
        deliver(Question.about(write.kind(), write.id(), NONE), 200, table, version, false, List.of());
    }

    private void read(Kind kind, int status, String table, List<String> merges) {
        deliver(Question.of(kind), status, table, 0, false, merges);
    }

    private void deliver(
            Question question, int status, String table, long version, boolean skipped, List<String> merges) {
        Answer answer = new Answer(status, status == 404 ? "not_found" : "ok", "", version, 0, 0);
        events.add(new Delivery(new Call("a", time, time + 1, question, answer), table, skipped, merges, NONE));
        time += 2;
    }

    private Set<Promise> broken() {
        return Judge.judge(new History(events)).broken();
    }

    private static Actions adding(String path) {
        return new Actions(List.of(new DataFile(path, path.length())), List.of(), true);
    }

    private static Actions removing(String path) {
        return new Actions(List.of(), List.of(path), true);
    }
}
