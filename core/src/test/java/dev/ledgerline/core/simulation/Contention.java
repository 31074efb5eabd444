package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Fills the sequencer's pipeline with a burst of writes, and disturbs it while those are in flight. */
final class Contention {
    private static final int MOST_WRITES = 16;

    private final World world;
    private final Machine machine;
    private final String tableId;
    private final Set<Long> bereaved = new HashSet<>();

    /** Never opens the table, and so answers from what it remembers of the log's end. */
    private Ledger lister;

    private Machine listersMachine;

    Contention(World world, String tableId) {
        this.world = world;
        this.machine = new Machine(world, "crowd");
        this.tableId = tableId;
    }

    void burst(Client client) {
        if (listersMachine == null || listersMachine.store.hasCrashed()) {
            listersMachine = world.faults.newOutsider();
            lister = embedded(listersMachine);
        }
        // The slots that overtake the held one become void if a fence takes its place. A held fence meets a rival.
        world.faults.whileSlotIsHeldUp(() -> {
            if (world.chance(30)) {
                soon(machine, () -> usurp(client));
                Long tenure = world.truth.tenure();
                if (tenure != null && world.chance(50)) {
                    machine.start(() -> loseRecord(tenure));
                }
            }
        });
        for (int left = 4 + world.random.nextInt(MOST_WRITES - 3); left > 0; left--) {
            soon(machine, client::commit);
            soon(machine, () -> readNewest(client));
        }
        for (int left = world.random.nextInt(4); left > 0; left--) {
            switch (world.random.nextInt(6)) {
                case 0 -> soon(machine, this::endTerm);
                case 1 -> soon(listersMachine, this::list);
                case 2 -> outsider(ledger -> world.referee.read(world.referee.newRead(null), ledger));
                case 3 -> outsider(this::commit);
                case 4 -> soon(machine, client::operate);
                default -> soon(machine, () -> usurp(client));
            }
        }
    }

    /** Within a few writes' time. */
    private void soon(Machine on, Runnable action) {
        on.start(() -> {
            on.sleep(Duration.ofMillis(world.random.nextInt(3 * world.scenario.slotMillis())));
            action.run();
        });
    }

    private void readNewest(Client client) {
        Promise.Read read = world.referee.newRead(null);
        client.askLedger(ledger -> world.referee.read(read, ledger));
    }

    /** As if the heir of another table had taken the sequencer for dead. */
    private void endTerm() {
        Long tenure = world.truth.tenure();
        if (tenure == null) {
            loseMarkers();
        } else {
            outsider(ledger -> {
                new Tenures(ledger.store(), ledger.resources()).get(tenure).end();
                world.truth.count("tenure ended for another table");
            });
        }
    }

    /** Waits for a takeover's record, and takes it or its mirror before the fence can land. Each tenure suffers that once. */
    private void loseRecord(long tenure) {
        String folder = (world.chance(50) ? Tenures.FOLDER : Tenures.MIRRORS)
                + HexFormat.of().toHexDigits(tenure) + "/";
        List<String> before = world.store.objects().list(folder, "", 1);
        for (int waits = 0; waits < 10 * world.scenario.slotMillis(); waits++) {
            machine.sleep(Duration.ofMillis(1));
            List<String> newest = world.store.objects().list(folder, "", 1);
            if (!newest.equals(before)) {
                if (bereaved.add(tenure)) {
                    world.truth.count("record lost");
                    world.scheduler.note(newest + " is lost");
                    world.store.objects().delete(newest);
                    world.faults.holdNextFence();
                }
                return;
            }
        }
    }

    private void loseMarkers() {
        List<String> markers = world.store.objects().list(world.truth.folder() + "terms/", "", Integer.MAX_VALUE);
        markers.forEach(marker -> world.truth.count("marker lost"));
        world.store.objects().delete(markers);
    }

    /** As if the sequencer had seemed silent. */
    private void usurp(Client client) {
        client.ask(table -> {
            TableFixture.takeOver(table);
            return true;
        });
    }

    private void list() {
        long revealed = world.truth.revealedVersion();
        refusable(() -> {
            long version = lister.newestVersion(TableFixture.NAME, tableId).orElseThrow();
            assertThat(version).as("the version in a summary").isGreaterThanOrEqualTo(revealed);
            world.truth.reveal(version);
        });
    }

    private void commit(Ledger ledger) {
        Write write = world.truth.newWrite();
        write.edit = Edit.add("outside-" + write.name, 1);
        world.storeFiles(write);
        Write.Attempt attempt = write.newAttempt(world.truth.revealedVersion());
        CommitOptions options = CommitOptions.NONE.withAuthor(attempt.author);
        world.referee.write(
                attempt, () -> TableFixture.commit(ledger.table(TableFixture.NAME), write.edit, true, options));
    }

    /** A process that is no coordinator. */
    private void outsider(Consumer<Ledger> action) {
        Machine outsider = world.faults.newOutsider();
        Ledger ledger = embedded(outsider);
        soon(
                outsider,
                () -> refusable(() -> {
                    action.accept(ledger);
                    world.truth.count("outsider served");
                }));
    }

    private void refusable(Runnable request) {
        try {
            request.run();
        } catch (LedgerlineException e) {
            world.referee.refused(e);
        }
    }

    private Ledger embedded(Machine on) {
        if (world.chance(world.scenario.askingPercent())) {
            on.store.moveFarAway();
        }
        return Ledger.embedded(Stores.layered(on.store, on.resources), on.resources);
    }
}
