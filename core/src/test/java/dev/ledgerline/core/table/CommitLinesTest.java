package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small commits at a coordinator that has not heard the latest. */
class CommitLinesTest {
    private static final String WEIGHED = """
            {"add":{"path":"b","size":2,"modificationTime":0,"partitionValues":{},"dataChange":true,\
            "stats":"{\\"numRecords\\":1,\\"minValues\\":{\\"kg\\":5},\\"maxValues\\":{\\"kg\\":6}}"}}
            """;

    private final Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL);
    private final Cluster.Node sequencer = cluster.start("one");
    private final Cluster.Node follower = cluster.start("two");

    @BeforeEach
    void follow() {
        sequencer.commit(Edit.add("a", 1));
        follower.assertCurrent();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aFollowerPassesACommitOnWithoutReadingTheLog() {
        AtomicBoolean read = new AtomicBoolean();
        follower.pauseAt(Kind.READ.of("log/"), () -> read.set(true));

        assertThat(commit(WEIGHED)).isEqualTo(2);
        assertThat(read).isFalse();
    }

    @Test
    void statisticsOfAColumnThatWasJustAddedElsewhereAreKept() {
        sequencer.table().alter(new TableChange(List.of(Field.of("kg", DataType.Primitive.LONG)), null));

        assertThat(commit(WEIGHED)).isEqualTo(3);
        View view = sequencer.table().read(At.newest());
        Condition heavy = Condition.parse("kg > 6", view.definition());
        assertThat(TableFixture.plan(sequencer.ledger, view, heavy, KeyRange.ALL))
                .containsOnlyKeys("a");
    }

    @Test
    void aTableThatWasJustCreatedAgainElsewhereGetsTheCommit() {
        sequencer.table().drop();
        sequencer.ledger.create(TableFixture.NAME, TableFixture.DEFINITION);

        assertThat(commit(WEIGHED)).isEqualTo(1);
        assertThat(sequencer.files(At.newest())).isEqualTo(Map.of("b", 2L));
    }

    @Test
    void aTableThatWasJustDroppedElsewhereRefusesIt() {
        sequencer.table().drop();

        assertThatThrownBy(() -> commit(WEIGHED)).hasMessageContaining("no table");
    }

    private long commit(String text) {
        byte[] lines = text.getBytes(StandardCharsets.UTF_8);
        return follower.table()
                .commitLines(lines, lines.length, CommitOptions.NONE)
                .version();
    }
}
