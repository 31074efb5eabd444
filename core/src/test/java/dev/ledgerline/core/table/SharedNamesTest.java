package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log as formats 1 and 2 wrote it, whose terms share their slots' names and have no digest. */
class SharedNamesTest {
    private final Cluster written = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100));
    private final Cluster cluster = written.fork();
    private final List<Slot> commits = new ArrayList<>();

    @BeforeEach
    void makeOld() {
        Cluster.Node writer = written.start();
        writer.append(3);
        Log log = writer.table().log().log();
        LongStream.rangeClosed(3, 5).mapToObj(log::require).forEach(commits::add);
        MemoryStore objects = cluster.store.objects();
        objects.delete(objects.names().stream()
                .filter(name -> name.contains("/log/") || name.contains("reached"))
                .toList());
        store(0, 1, 0, fenceOf(1), 0, 0);
        store(1, 1, 0, log.require(1).entries(), 0, 0);
        store(2, 1, 0, commits.get(0).entries(), 0, 1);
        cluster.model.apply(Model.Edit.add("file-1", 1));
    }

    @AfterEach
    void close() {
        written.close();
        cluster.close();
    }

    @Test
    void aSlotBehindAnotherTermsFenceIsVoid() {
        store(3, 2, 0, fenceOf(2), 1, 1);
        store(4, 1, 1, commits.get(2).entries(), 2, 3);
        store(5, 2, 2, fenceOf(2), 1, 1);

        assertGoesOnFromVersion1(cluster.start());
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aSlotThatLandsBehindTheFirstFenceOfFormat3IsNoPartOfTheLog(boolean remote) {
        Cluster.Node successor = remote ? cluster.startRemote("") : cluster.start();
        successor.pauseAt(
                StoreStep.Kind.CREATED.of("log/"),
                () -> store(4, 1, 1, commits.get(2).entries(), 2, 3));

        assertGoesOnFromVersion1(successor);
    }

    @Test
    void aCommitThatWinsTheSlotOfThatFenceIsKept() {
        Cluster.Node successor = cluster.start();
        successor.pauseAt(
                StoreStep.Kind.CREATE.of("log/"),
                () -> store(3, 1, 0, commits.get(1).entries(), 1, 2));
        cluster.model.apply(Model.Edit.add("file-2", 2));

        successor.append(1);

        cluster.assertDurable();
    }

    @Test
    void aSequencerOfAnOlderFormatIsDeposedByTheFirstWriteThoughItAnswers() {
        store(3, 2, 0, List.of(new Entry.Fence(2, "released", false, 0, 2)), 1, 1);
        Cluster.Node successor = cluster.startRemote("successor");
        successor.link = delivery -> fail("It cannot read a forwarded request.");

        successor.append(1);

        assertThat(successor.table().log().current().sequencerAddress()).isEqualTo("successor");
    }

    private void assertGoesOnFromVersion1(Cluster.Node node) {
        node.assertCurrent();
        node.append(3);
        assertThat(cluster.start().table().history(Long.MAX_VALUE, 100))
                .extracting(CommitInfo::version)
                .containsExactly(4L, 3L, 2L, 1L, 0L);
        cluster.assertDurable();
    }

    private static List<Entry> fenceOf(long term) {
        return List.of(new Entry.Fence(term, "", false, 0, 2));
    }

    private void store(long number, long term, int unconfirmed, List<Entry> entries, long before, long after) {
        Slot slot = new Slot(term, null, number, before, after, commits.get(0).timeMillis(), unconfirmed, entries);
        Envelope.SLOT.create(cluster.store.objects(), cluster.logFolder() + TableFixture.firstTermSlot(number), slot);
    }
}
