package dev.ledgerline.core.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.replay.VacuumWitnesses;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A listing during which one object takes the place of another may show neither. */
class OvertakenListingsTest {
    private final FaultyStore objects = new FaultyStore();

    /** Like MinIO, it reads a folder's names, and then leaves out those that have gone. */
    private final Store store = new ForwardingStore(objects) {
        @Override
        public List<String> list(String prefix, String startAfter, int limit) {
            return inner.list(prefix, startAfter, Integer.MAX_VALUE).stream()
                    .filter(name -> inner.size(name) >= 0)
                    .limit(limit)
                    .toList();
        }
    };

    @Test
    void aSlotThatCleanupTookIsNoLossWhileTheFloorRisesAgain() {
        try (TestResources resources = TestResources.inline(96 << 20)) {
            Placement place = Placement.inPlace("t");
            Storage storage = Storage.in(place.logFolder(store), resources.resources());
            Log log = new Log(storage, Binding.unpublished("t", place));
            Log cleaner = new Log(storage, Binding.unpublished("t", place));
            Liveness liveness = new Liveness(log, new Tenures(store, resources.resources()), () -> TableState.BLANK);
            LogCheck check = new LogCheck(storage, log, new History(storage, log, new Roots(storage, log)), liveness);
            cleaner.raiseFloor(10);
            cleaner.raiseFloor(20);
            objects.at(0, Kind.ANSWER.of("floor/"), () -> cleaner.raiseFloor(30));

            check.require(new SlotId(15, null));

            assertThat(check.isStopped()).isFalse();
            assertThat(log.floor()).isEqualTo(30);
            assertThat(storage.store().list("floor/", "", 10)).hasSize(2);
        }
    }

    @Test
    void aVacuumDuringALoadIsNotTakenForASetBack() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION.withRetention(Duration.ofHours(1)))) {
            objects.moveFarAway();
            objects.keepVersions();
            VacuumWitnesses vacuum = new VacuumWitnesses(objects);
            vacuum.add(fixture.state());
            fixture.commit(Edit.add("old", 1));
            fixture.commit(new Edit(Map.of(), Set.of("old")));
            fixture.clock.advance(Duration.ofHours(2));
            fixture.commit(Edit.add("new", 1));
            fixture.table().vacuum().run(false, path -> {});
            TableState head = fixture.state();
            assertThat(head.upkeep().vacuumedVersion()).isPositive();
            objects.at(0, Kind.ANSWER.of(VacuumWitnesses.FOLDER), () -> vacuum.giveUpClaimed(head));
            VacuumWitnesses loader = new VacuumWitnesses(store);

            loader.read();
            loader.noteLoaded(head);

            assertThat(loader.areAllGone()).isFalse();
        }
    }
}
