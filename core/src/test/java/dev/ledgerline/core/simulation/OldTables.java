package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.format.MigrationTest;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** Two tables of format 2, one of them dropped, which clients use while the coordinators migrate the store. */
final class OldTables {
    /** Their logs name it as their sequencer, and an upgraded coordinator answers there. */
    static final String ADDRESS = "http://127.0.0.1:17431";

    private static final String LIVE = "plain";
    private static final String DROPPED = "dropped";

    private final World world;
    private final Set<String> acknowledged = new HashSet<>(Set.of("a"));
    private final Set<String> sent = new HashSet<>(acknowledged);
    private final Set<String> createdIds = new TreeSet<>();

    OldTables(World world) {
        this.world = world;
        MemoryStore old = MigrationTest.oldStore();
        old.names().stream()
                .filter(name -> name.startsWith(LIVE + "/") || name.startsWith(DROPPED + "/"))
                .forEach(name -> world.store.objects().create(name, ByteBuffer.wrap(old.read(name))));
    }

    void step(Client client) {
        if (world.chance(20)) {
            LateCopies.askOfOtherTable(client, ledger -> ledger.create(DROPPED, world.scenario.table(), "again")
                            .id())
                    .ifPresent(createdIds::add);
            return;
        }
        String path = "file-" + sent.size();
        sent.add(path);
        LateCopies.askOfOtherTable(
                        client,
                        ledger -> TableFixture.commit(ledger.table(LIVE), Edit.add(path, 1), true, CommitOptions.NONE))
                .ifPresent(version -> acknowledged.add(path));
    }

    /** @param ledger over what a power cut would leave */
    void audit(Ledger ledger) {
        Set<String> files = ledger.table(LIVE)
                .reading(At.newest(), view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL))
                .keySet();
        assertThat(files)
                .as("the files of the old table")
                .containsAll(acknowledged)
                .isSubsetOf(sent);
        createdIds.forEach(id -> assertThat(ledger.table(DROPPED).id()).isEqualTo(id));
        if (world.store.isDurable(Catalog.nameOf(LIVE, 0))) {
            world.truth.count("migrated table");
        }
    }
}
