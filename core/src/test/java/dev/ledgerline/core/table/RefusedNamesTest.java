package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Once a create or a drop has got {@code conflict}, no copy of it takes effect. */
class RefusedNamesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void lead() {
        sequencer.append(2);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRefusedCreateStaysRefusedAfterTheDropAndItsCleanup() {
        assertRefused(ErrorCode.CONFLICT, () -> create(follower, "refused"));
        sequencer.append(7);
        sequencer.table().drop();
        assertRefused(ErrorCode.CONFLICT, () -> create(follower, "refused"));

        for (int round = 0; round < 3; round++) {
            cluster.clock.advance(Cluster.RETENTION.plusHours(2));
            sequencer.ledger.clean();
        }
        Cluster.Node restarted = cluster.start("restarted");
        assertRefused(ErrorCode.CONFLICT, () -> create(restarted, "refused"));
        create(restarted, "another");
        assertThat(restarted.version()).isZero();
    }

    @Test
    void aRefusedDropSparesTheNextTableButItsKeyIsFreeForAnotherVersion() {
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().drop("refused", 0L));
        sequencer.table().drop();
        create(sequencer, "next");

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().drop("refused", 0L));
        assertThat(follower.version()).isZero();
        follower.table().drop("refused", null);
        assertRefused(ErrorCode.NOT_FOUND, follower::version);
    }

    @Test
    void manyRefusalsDisplaceNeitherAKeyNorEachOther() {
        sequencer.table().drop();
        String id = create(sequencer, "created").id();
        for (int i = 0; i < 300; i++) {
            String key = "refused-" + i;
            assertRefused(ErrorCode.CONFLICT, () -> create(follower, key));
        }
        assertThat(create(follower, "created").id()).isEqualTo(id);
        sequencer.table().drop();

        assertRefused(ErrorCode.CONFLICT, () -> create(follower, "refused-0"));
        create(follower, "fresh");
        assertThat(follower.version()).isZero();
    }

    private static Table create(Cluster.Node node, String key) {
        return node.ledger.create(TableFixture.NAME, Cluster.DEFINITION, key);
    }
}
