package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More terms than a root records, with slots that came too late for them, among cleanups, commands and a last seal. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyTermsTest {
    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @ParameterizedTest(name = "remote: {0}, seed {1}")
    @CsvSource({"false,1", "false,2", "true,3", "true,4"})
    void everyProcessReadsTheSameTable(boolean remote, long seed) {
        Random random = new Random(seed);
        List<Node> nodes = Stream.of("a", "b", "c", "", "asleep")
                .map(address -> remote ? cluster.startRemote(address) : cluster.start(address))
                .toList();
        Node asleep = nodes.get(4);
        asleep.assertCurrent();
        int leading = 0;
        TableFixture.takeOver(nodes.get(leading).table());

        for (int term = 0; term < 90; term++) {
            int next = (leading + 1 + random.nextInt(3)) % 4;
            Node successor = nodes.get(next);
            if (random.nextBoolean()) {
                takeOverAmidASlot(nodes.get(leading), successor);
            } else {
                TableFixture.takeOver(successor.table());
            }
            leading = next;
            successor.append(random.nextInt(3));
            if (random.nextInt(20) == 0) {
                successor.outliveRetention();
            }
            Node reader = nodes.get(random.nextInt(4));
            reader.assertCurrent();
            long older = Math.max(0, cluster.model.version() - random.nextInt(8));
            assertThat(reader.files(At.version(older))).isEqualTo(cluster.model.at(older));
            TableFixture.takeOver(successor.table());
        }
        long ordinal = nodes.get(leading).table().log().current().termOrdinal();
        nodes.get(leading).outliveRetention();

        assertThat(cluster.objects(SlotName.FOLDER))
                .map(name -> SlotName.parse(name.substring(cluster.logFolder().length()))
                        .orElseThrow())
                .allMatch(name -> name.isFence() || name.ordinal() >= ordinal);
        asleep.assertCurrent();
        cluster.assertDurable();
        nodes.get(leading).table().drop();
        nodes.forEach(node -> Refusals.assertRefused(ErrorCode.NOT_FOUND, node::version));
    }

    private static void takeOverAmidASlot(Node sequencer, Node successor) {
        sequencer.append(1);
        Sequencer term = sequencer.table().log().sequencer();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> TableFixture.takeOver(successor.table()));
        assertThatThrownBy(
                        () -> term.submit(draft -> List.of(new Entry.FilesRewritten(List.of(), List.of(), List.of()))))
                .isInstanceOf(NotSequencerException.class);
    }
}
