package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.table.Model.Edit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever lost the first reply learns the cause from a repeat, even if it has passed. */
class RepeatedRefusalTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a slot", "a run of keys", "a merged run"})
    void itGivesItsReasonFrom(String place) {
        Cluster.Node first = cluster.start();
        first.append(1);
        for (int i = 0; i < 3; i++) {
            assertRemoveIsRefused(first, "Zoë " + i);
        }
        first.commit(Edit.add("Zoë 1", 1));
        if (!place.equals("a slot")) {
            first.table().checkpoint(false);
        }
        if (place.equals("a merged run")) {
            first.append(6);
            first.table().checkpoint(true);
        }

        assertRemoveIsRefused(cluster.start(), "Zoë 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 250})
    void aLongPathInItIsKept(int repeats) {
        String path = "😀".repeat(repeats);
        Cluster.Node first = cluster.start();
        assertRemoveIsRefused(first, path);
        first.commit(Edit.add(path, 1));
        first.table().checkpoint(false);

        assertRemoveIsRefused(cluster.start(), path);
    }

    private static void assertRemoveIsRefused(Cluster.Node node, String path) {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("key " + path.hashCode());
        assertRefused(ErrorCode.CONFLICT, () -> node.send(Edit.remove(path), keyed))
                .hasMessageContaining("not live")
                .hasMessageContaining("such as " + path);
    }
}
