package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.state.Identity;
import java.time.Duration;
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
        assertRefused(ErrorCode.CONFLICT, () -> create(follower, "refused", Duration.ZERO));
        sequencer.append(7);
        sequencer.table().drop();
        assertRefused(ErrorCode.CONFLICT, () -> create(follower, "refused", Duration.ZERO));

        for (int round = 0; round < 3; round++) {
            cluster.clock.advance(Cluster.RETENTION.plusHours(2));
            sequencer.ledger.clean();
        }
        Cluster.Node restarted = cluster.start("restarted");
        assertRefused(ErrorCode.CONFLICT, () -> create(restarted, "refused", Duration.ZERO));
        create(restarted, "another", Duration.ZERO);
        assertThat(restarted.version()).isZero();
    }

    @Test
    void aRefusedDropSparesTheNextTableButItsKeyIsFreeForAnotherVersion() {
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().drop("refused", 0L));
        sequencer.table().drop();
        create(sequencer, "next", Duration.ZERO);

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().drop("refused", 0L));
        assertThat(follower.version()).isZero();
        follower.table().drop("refused", null);
        assertRefused(ErrorCode.NOT_FOUND, follower::version);
    }

    @Test
    void manyRefusalsDisplaceNoKeyAndACopyOlderThanThoseKeptIsKeptOut() {
        sequencer.table().drop();
        String id = create(sequencer, "created", Duration.ZERO).id();
        Duration age = Duration.ofMinutes(1);
        for (int i = 0; i <= Identity.KEPT_KEYS + 1; i++) {
            String key = "refused-" + i;
            assertRefused(ErrorCode.CONFLICT, () -> create(follower, key, age));
        }
        assertThat(create(follower, "created", age).id()).isEqualTo(id);
        sequencer.table().drop();

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> create(follower, "refused-0", age));
        create(follower, "fresh", Duration.ZERO);
        assertThat(follower.version()).isZero();
    }

    private static Table create(Cluster.Node node, String key, Duration age) {
        return node.ledger.create(TableFixture.NAME, Cluster.DEFINITION, key, age);
    }
}
