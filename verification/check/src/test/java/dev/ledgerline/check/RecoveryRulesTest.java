package dev.ledgerline.check;

import static dev.ledgerline.check.history.Question.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.FileRead;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Landed;
import dev.ledgerline.check.history.Event.Logged;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Event.Removal;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.Event.Setup;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small histories of the name that is backed up and recovered, each with one thing wrong. All begin with the table
 * "old", which has the files 1, 2 and 3 at version 3, and was backed up at version 2.
 */
class RecoveryRulesTest {
    private static final long CHECKSUM = 77;

    private final List<Event> events = new ArrayList<>();
    private long time = 1;

    @BeforeEach
    void fillAndBackUpTheFirstTable() {
        Actions main = new Actions(List.of(new DataFile("main", 1)), List.of(), true);
        events.add(new Setup(0, 1_000));
        events.add(new Proposal("main", 0, main, true, "", NONE));
        events.add(new Logged("follower", 1, main));
        succeed(Question.of(Kind.CREATE), "", "old", 0);
        commit("old", 1, 1);
        commit("old", 2, 2);
        run(Job.BACKUP, "", 0, NONE, 2);
        commit("old", 3, 3);
        plan("old", 3, 1L, 2L, 3L);
    }

    @Test
    void aRightRecoveryPasses() {
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        events.add(new FileRead(time, "new", 1, CHECKSUM));
        refuse(Question.of(Kind.PLAN).at(4), "new", 410, "version_expired");
        refuse(Question.of(Kind.PLAN), "old", 404, "not_found");
        succeed(commitOf(2), "new", "new", 2);
        commit("new", 4, 6);
        plan("new", 6, 1L, 2L, 4L);
        assertThat(broken()).isEmpty();
    }

    @Test
    void halfOfTheEntriesAreCaught() {
        replace(5, 2);
        plan("new", 5, 1L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_ENTRIES);
    }

    @Test
    void aBackupOlderThanTheLastConfirmedOneIsCaught() {
        run(Job.BACKUP, "", 0, NONE, 3);
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_ENTRIES);
    }

    @Test
    void aBackupThatMissesAConfirmedCommitIsCaught() {
        run(Job.BACKUP, "", 0, NONE, 2);
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_ENTRIES);
    }

    @Test
    void killedCommandsMayHaveFinishedButNotHalfway() {
        run(Job.BACKUP, "", Command.KILLED, NONE, NONE);
        run(Job.REPLACE, "", Command.KILLED, NONE, NONE);
        plan("new", 5, 1L, 2L, 3L);
        assertThat(broken()).isEmpty();

        run(Job.REPLACE, "", Command.KILLED, NONE, NONE);
        plan("newer", 7, 1L, 3L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_ENTRIES);
    }

    @Test
    void aDroppedTableThatReturnsWithoutItsLastCommitIsCaught() {
        drop("old");
        run(Job.RECOVER, "old", 0, 5, 2);
        describe("new", 5);
        plan("new", 5, 1L, 2L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_ENTRIES);
    }

    @Test
    void aMissingDataFileIsCaught() {
        replace(5, 2);
        events.add(new FileRead(time, "new", 1, NONE));
        assertThat(broken()).containsExactly(Promise.RECOVERED_FILES);
    }

    @Test
    void otherBytesInADataFileAreCaught() {
        replace(5, 2);
        events.add(new FileRead(time, "new", 1, CHECKSUM + 1));
        assertThat(broken()).containsExactly(Promise.RECOVERED_FILES);
    }

    @Test
    void aRemovedFileMayGoOnlyAfterTheRetention() {
        events.add(new Offer(4, time, "old", 1, CHECKSUM));
        events.add(new FileRead(time + Offer.RETENTION.toMillis() * 1000, "old", 1, NONE));
        assertThat(broken()).isEmpty();

        events.add(new FileRead(time + 1, "old", 1, NONE));
        assertThat(broken()).containsExactly(Promise.RECOVERED_FILES);
    }

    @Test
    void aVersionIsGivenOutTwiceOnlyIfItsFolderWasRemoved() {
        long beforeRecovery = time++;
        replace(3, 2);
        plan("new", 3, 1L, 2L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_VERSIONS);

        events.add(new Removal(beforeRecovery, beforeRecovery, "old"));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aSkippedVersionThatIsServedIsCaught() {
        replace(5, 2);
        succeed(Question.of(Kind.PLAN).at(4), "new", "new", 4, 1L, 2L);
        assertThat(broken()).containsExactly(Promise.RECOVERED_VERSIONS);
    }

    @Test
    void aSkippedVersionThatIsNotFoundIsCaught() {
        replace(5, 2);
        refuse(Question.of(Kind.PLAN).at(4), "new", 404, "not_found");
        assertThat(broken()).containsExactly(Promise.RECOVERED_VERSIONS);
    }

    @Test
    void aReplacedTableThatAnswersIsCaught() {
        replace(5, 2);
        plan("old", 3, 1L, 2L, 3L);
        assertThat(broken()).containsExactly(Promise.NAME_HOLDERS);
    }

    @Test
    void aMomentWithoutATableAmidAReplacementIsCaught() {
        refuse(Question.of(Kind.PLAN), "", 404, "not_found");
        replace(5, 2);
        assertThat(broken()).containsExactly(Promise.NAME_HOLDERS);
    }

    @Test
    void aRecoveryThatReplacesUnaskedIsCaught() {
        run(Job.RECOVER, "", 0, 5, 2);
        describe("new", 5);
        assertThat(broken()).containsExactly(Promise.NAME_HOLDERS);
    }

    @Test
    void aDeadRecoveryThatTakesTheNameFromALaterTableIsCaught() {
        run(Job.REPLACE, "", Command.KILLED, NONE, NONE);
        drop("old");
        succeed(Question.about(Kind.CREATE, "again", NONE), "", "later", 0);
        describe("new", 5);
        assertThat(broken()).containsExactly(Promise.NAME_HOLDERS);
    }

    @Test
    void aLostCommitIsCaught() {
        commit("old", 4, 4);
        plan("old", 4, 1L, 2L, 3L);
        assertThat(broken()).containsExactly(Promise.KEPT_COMMITS);
    }

    @Test
    void aCommitOfTheBackupThatLandsAgainIsCaught() {
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        succeed(commitOf(2), "new", "new", 6);
        assertThat(broken()).containsExactly(Promise.KEPT_COMMITS);
    }

    @Test
    void aCommitWhoseFileLiesInTheOldFolderIsCaught() {
        events.add(new Offer(4, time++, "old", NONE, CHECKSUM));
        replace(5, 2);
        events.add(new Landed("new", 6, 4));
        assertThat(broken()).containsExactly(Promise.KEPT_COMMITS);
    }

    @Test
    void aCommitToARemovedFolderIsCaught() {
        events.add(new Removal(time++, time++, "old"));
        refuse(Question.of(Kind.PLAN), "", 500, "corrupt");
        assertThat(broken()).isEmpty();

        commit("old", 4, 4);
        assertThat(broken()).containsExactly(Promise.KEPT_COMMITS);
    }

    @Test
    void anAppendThatNamesAnothersVersionIsCaught() {
        events.add(new Offer(4, time++, "", NONE, NONE));
        run(Job.APPEND, "4", 0, 3, NONE);
        assertThat(broken()).containsExactly(Promise.KEPT_COMMITS);
    }

    @Test
    void theRemovalOfAnEarlierTablesFolderExcusesNoDamage() {
        replace(5, 2);
        events.add(new Removal(time++, time++, "old"));
        refuse(Question.of(Kind.PLAN), "", 500, "corrupt");
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aBackupThatFailsWithoutCauseIsCaught() {
        run(Job.BACKUP, "", 1, NONE, NONE);
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aCommandMissesTheTablesFolderOnlyIfThatWasRemoved() {
        describe("old", 3);
        String said = "The table's folder store/old is not on this machine.";
        events.add(new Run(time, time + 2, Job.APPEND, "4", 3, NONE, NONE, "", said));
        assertThat(broken()).containsExactly(Promise.SOUND);

        events.add(new Removal(time, time + 1, "old"));
        assertThat(broken()).isEmpty();
    }

    @Test
    void anAppendLosesItsFileAndItsOutcomeOnlyIfItsFolderWasRemoved() {
        describe("old", 3);
        String said = "The folder store/old lacks the file a.parquet of this write.";
        events.add(new Run(time, time + 2, Job.APPEND, "4", 6, NONE, NONE, "", said));
        assertThat(broken()).containsExactly(Promise.SOUND);

        events.add(new Removal(time, time + 1, "old"));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRecoveryAsksForDiscardOnlyIfItMayBeARepeat() {
        String said = "To give those commits up, pass --discard new.";
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        commit("new", 4, 6);
        events.add(new Run(time++, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        assertThat(broken()).isEmpty();

        run(Job.BACKUP, "", 0, NONE, 6);
        events.add(new Run(time++, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @Test
    void aRepeatMayBeStoppedByACommitThatCameWhileItCopied() {
        String said = "The table recovered has had commits after version 5, which this recovery would drop";
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        long start = time++;
        commit("new", 4, 6);
        events.add(new Run(start, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        assertThat(broken()).isEmpty();

        events.add(new Run(time++, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass --discard new.", "has had commits after version 5,"})
    void aRepeatIsNotStoppedByACommitThatWasNotYetSent(String said) {
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        events.add(new Run(time++, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        commit("new", 4, 6);

        assertThat(broken()).containsExactly(Promise.SOUND);
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void anUnseenAppendStopsARepeatOnlyIfItsVersionIsLater(long stated) {
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        long start = time++;
        events.add(new Offer(4, time++, "", NONE, NONE));
        run(Job.APPEND, "4", 0, 6, NONE);
        events.add(
                new Run(start, time++, Job.REPLACE, "", 4, NONE, NONE, "", "has had commits after version " + stated));

        assertThat(broken()).isEqualTo(stated < 6 ? Set.of() : Set.of(Promise.SOUND));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass --discard new.", "has had commits after version 5,"})
    void anUnansweredCommitStopsNoRepeatOnceAReadShowsThatItHadNotLanded(String said) {
        replace(5, 2);
        plan("new", 5, 1L, 2L);
        events.add(new Offer(4, time++, "new", NONE, CHECKSUM));
        refuse(commitOf(4), "new", 0, "no_answer");
        events.add(new Run(time++, time++, Job.REPLACE, "", 4, NONE, NONE, "", said));
        assertThat(broken()).doesNotContain(Promise.SOUND);

        plan("new", 5, 1L, 2L);
        assertThat(broken()).contains(Promise.SOUND);
    }

    private void replace(long version, long copied) {
        run(Job.REPLACE, "", 0, version, copied);
        describe("new", version);
    }

    private void run(Job job, String subject, int status, long version, long copied) {
        String location = status == 0 && (job == Job.RECOVER || job == Job.REPLACE) ? "store/new" : "";
        events.add(new Run(time++, time++, job, subject, status, version, copied, location, ""));
    }

    private void drop(String table) {
        succeed(Question.about(Kind.DROP, table, NONE), table, table, NONE);
    }

    private void commit(String table, long serial, long version) {
        events.add(new Offer(serial, time++, table, NONE, CHECKSUM));
        succeed(commitOf(serial), table, table, version);
    }

    private static Question commitOf(long serial) {
        return Question.about(Kind.COMMIT, Long.toString(serial), NONE);
    }

    private void describe(String table, long version) {
        Call call = call(Question.of(Kind.DESCRIBE), 200, "ok", version);
        events.add(new Exchange(call, "", table, "store/" + table, List.of()));
    }

    private void plan(String table, long version, Long... files) {
        succeed(Question.of(Kind.PLAN), "", table, version, files);
    }

    private void succeed(Question question, String named, String table, long version, Long... files) {
        events.add(new Exchange(call(question, 200, "ok", version), named, table, "", List.of(files)));
    }

    private void refuse(Question question, String named, int status, String code) {
        events.add(new Exchange(call(question, status, code, NONE), named, "", "", List.of()));
    }

    private Call call(Question question, int status, String code, long version) {
        return new Call("coordinator", time++, time++, question, new Answer(status, code, "", version, 0, 0));
    }

    private Set<Promise> broken() {
        return Judge.judge(new History(events)).broken();
    }
}
