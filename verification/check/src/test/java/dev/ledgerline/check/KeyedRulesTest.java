package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.KeyedCall;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.KeyedWork;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small histories of the keyed table, which begin with file 7 as version 1 and a swap of the columns as version 2. */
class KeyedRulesTest {
    private static final KeyedWork ADD = KeyedWork.commit(List.of(7L), List.of());
    private static final List<Long> FIRST_SENDERS = KeyedWork.keys(7, 0, 0);

    private final List<Event> events = new ArrayList<>(List.of(new Setup(0, 1_000)));
    private long time;

    @BeforeEach
    void addAndSwap() {
        Actions actions = new Actions(List.of(new DataFile("a", 1)), List.of(), true);
        events.add(new Proposal("a", 0, actions, true, "", Question.NONE));
        events.add(new Logged("follower", 1, actions));
        call(Kind.COMMIT, ok(1), ADD);
        call(Kind.ALTER, ok(2), KeyedWork.NONE);
    }

    @Test
    void keysFollowTheirColumn() {
        call(Kind.PLAN, ok(2), KeyedWork.plan(1, FIRST_SENDERS), 7L);
        call(Kind.PLAN, ok(2), KeyedWork.plan(0, FIRST_SENDERS));
        assertThat(broken()).isEmpty();

        call(Kind.PLAN, ok(2), KeyedWork.plan(1, FIRST_SENDERS));
        assertThat(broken()).containsExactly(Promise.EXACT_READS);
    }

    @Test
    void aPlanFromBeforeTheSwapIsStale() {
        call(Kind.PLAN, ok(1), KeyedWork.plan(0, FIRST_SENDERS), 7L);
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void aRepeatThatLandsAgainIsCaught() {
        call(Kind.COMMIT, ok(3), ADD);
        assertThat(broken()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void aVersionThatNobodyWroteIsCaught() {
        call(Kind.PLAN, ok(3), KeyedWork.plan(0, FIRST_SENDERS));
        assertThat(broken()).containsExactly(Promise.WHOLE);
    }

    @Test
    void aNameThatIsServedAfterItsRenameIsCaught() {
        call(Kind.RENAME, ok(2), KeyedWork.NONE);
        call(Kind.PLAN, ok(2), KeyedWork.plan(0, FIRST_SENDERS));
        assertThat(broken()).containsExactly(Promise.ONE_TABLE);
    }

    @Test
    void aNameThatGoesWithoutARenameIsCaught() {
        call(Kind.PLAN, new Answer(404, "not_found", "", Question.NONE, 0, 0), KeyedWork.NONE);
        assertThat(broken()).containsExactly(Promise.ONE_TABLE);
    }

    private static Answer ok(long version) {
        return new Answer(200, "ok", "", version, 0, 0);
    }

    private void call(Kind kind, Answer answer, KeyedWork work, Long... found) {
        Question question = Question.about(kind, kind.name(), Question.NONE);
        events.add(new KeyedCall(new Call("", ++time, ++time, question, answer), 0, work, List.of(found)));
    }

    private Set<Promise> broken() {
        return Judge.judge(new History(events)).broken();
    }
}
