package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.PositionException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.upkeep.vacuum.TombstoneLimit;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Commits, restores, reads and runs the operator's commands, each at any coordinator. */
final class Client {
    private static final int ATTEMPTS = 4;
    private static final int LONGEST_DELAY_MILLIS = 5_000;

    private final World world;
    private final Truth truth;
    private final Random random;
    private final Machine machine;

    Client(World world, Machine machine) {
        this.world = world;
        this.truth = world.truth;
        this.random = world.random;
        this.machine = machine;
    }

    void commit() {
        Write write = truth.newWrite();
        int paths = world.scenario.paths();
        write.edit = truth.model.randomEdit(random, random.nextInt(world.chance(6) ? paths : 6), paths);
        write.dataChange = !world.chance(15) && !write.edit.equals(Truth.NO_ACTIONS);
        if (world.chance(15)) {
            write.options = write.options.withVersion(truth.model.version() + Scenario.oneOf(random, 1, 1, 1, 2));
        } else if (world.chance(15)) {
            write.leastSizeRead = someSize();
            write.options = write.options
                    .withReadVersion(recentVersion(3))
                    .withWhere(write.where())
                    .withSerializable(world.chance(30));
        }
        if (write.name.hashCode() % 3 == 0) {
            write.options = write.options.withStoredAfter(truth.newestPosition);
        }
        world.storeFiles(write);
        boolean stored = world.chance(20);
        send(write, (table, options) -> {
            try (ChangeBuilder builder = table.newChange()) {
                Change change = TableFixture.build(builder, write.edit, write.dataChange);
                return table.commit(stored ? storedBy(table, change) : change, options);
            }
        });
    }

    /** Sends the last epoch again, or the next. */
    void stream() {
        Write write = truth.newWrite();
        String app = "app" + random.nextInt(2);
        long last = truth.epochsAt(truth.model.version()).getOrDefault(app, 0L);
        write.edit = Edit.add("batch-" + write.name, 1);
        write.options = write.options.withEpoch(app, last + Scenario.oneOf(random, 0, 1, 1));
        world.storeFiles(write);
        byte[] lines = write.edit.jsonLines(true);
        send(write, (table, options) -> {
            CommitResult result = table.commitLines(lines, lines.length, options);
            if (result.skipped()) {
                world.referee.skipped(write, result.version());
            }
            return result.version();
        });
    }

    void restore() {
        Write write = truth.newWrite();
        write.restored = recentVersion(12);
        send(write, (table, options) -> table.restore(write.restored, options));
    }

    void alter() {
        Write write = truth.newWrite();
        write.dataChange = false;
        TableChange change = new TableChange(
                List.of(), world.scenario.table().retention().multipliedBy(Scenario.oneOf(random, 1, 1, 1, 5)));
        send(write, (table, options) -> table.alter(change, options));
    }

    void read() {
        Promise.Read read = world.referee.newRead(
                world.chance(40) ? null : recentVersion(world.chance(70) ? 10 : 1000) + random.nextInt(2));
        askLedger(ledger -> world.referee.read(read, ledger));
    }

    void readHistory() {
        long version = recentVersion(30);
        Instant time = Instant.ofEpochMilli(world.trueMillis() - random.nextInt(5000));
        int choice = random.nextInt(3);
        ask(table -> switch (choice) {
            case 0 -> table.describe(At.timestamp(time));
            case 1 -> requireTrue(table.commitAt(version).info());
            default ->
                table.history(Long.MAX_VALUE, 100).stream()
                        .map(this::requireTrue)
                        .toList();
        });
    }

    void operate() {
        switch (random.nextInt(9)) {
            case 0 -> restore();
            case 1 -> ask(table -> table.checkpoint(false));
            case 2 -> ask(table -> table.checkpoint(true));
            case 3, 4 -> readHistory();
            case 5 -> alter();
            default -> {
                boolean dryRun = world.chance(15);
                TombstoneLimit limit =
                        truth.model.version() % 2 == 0 ? new TombstoneLimit(0, Duration.ZERO) : TombstoneLimit.USUAL;
                ask(table -> table.vacuum().run(dryRun, path -> {}, limit));
            }
        }
    }

    <T> Optional<T> ask(Function<Table, T> work) {
        return askAfter(truth.newestPosition, work);
    }

    /** The store loses nothing here, so every position is known everywhere. */
    private <T> Optional<T> askAfter(Position seen, Function<Table, T> work) {
        return askLedger(ledger -> {
            Table table = ledger.table(TableFixture.NAME).forRequestAfter(seen);
            try {
                T answer = work.apply(table);
                if (table.position() != null) {
                    truth.newestPosition = Position.newer(truth.newestPosition, table.position());
                }
                return answer;
            } catch (PositionException e) {
                assertThat(e.reason()).as(e.detail()).isEqualTo(PositionException.Reason.STALE);
                truth.count("stale position");
                throw e;
            }
        });
    }

    <T> Optional<T> askLedger(Function<Ledger, T> work) {
        return world.network.request(machine, work);
    }

    /** A size that about half of the live files reach, or none. */
    long someSize() {
        List<Long> sizes = List.copyOf(truth.model.newest().values());
        return sizes.isEmpty() || world.chance(20) ? 0 : world.pick(sizes);
    }

    /** A write with a key is repeated until it is acknowledged, and sometimes beyond. One without is sent once. */
    private void send(Write write, BiFunction<Table, CommitOptions, Long> work) {
        boolean keyed = world.chance(80);
        write.position = keyed && write.name.hashCode() % 2 == 0 ? truth.newestPosition : null;
        if (keyed && world.chance(10)) {
            later(() -> attempt(write, write.name, work));
        }
        for (int left = keyed ? ATTEMPTS : 1; left > 0; left--) {
            if (attempt(write, keyed ? write.name : null, work) && world.chance(75)) {
                return;
            }
            world.sleepUpTo(world.chance(10) ? 3000 : 100);
        }
    }

    /** Returns whether it was acknowledged or refused. */
    private boolean attempt(Write write, String key, BiFunction<Table, CommitOptions, Long> work) {
        write.keyed = key != null;
        Write.Attempt attempt = write.newAttempt(truth.revealedVersion());
        CommitOptions options = write.options.withIdempotencyKey(key).withAuthor(attempt.author);
        return askAfter(write.position, table -> world.referee.write(attempt, () -> work.apply(table, options)))
                        .isPresent()
                || attempt.refused;
    }

    /** Delivers a copy that the network has held up, beside whatever this client does next. */
    void later(Runnable delivery) {
        machine.start(() -> {
            world.sleepUpTo(world.chance(30) ? 20 : LONGEST_DELAY_MILLIS);
            delivery.run();
        });
    }

    /** Puts a small change into the store, as the coordinator does with a large one. */
    Change storedBy(Table table, Change change) {
        Machine coordinator = world.network.coordinators().stream()
                .map(Network.Coordinator::machine)
                .filter(candidate -> world.scheduler.isCurrent(candidate.tasks))
                .findFirst()
                .orElseThrow();
        return TableFixture.stored(
                Storage.in(
                        Catalog.placementOf(world.store.objects(), table.name()).logFolder(coordinator.store),
                        coordinator.resources),
                change);
    }

    private CommitInfo requireTrue(CommitInfo commit) {
        world.referee.follow();
        if (commit.version() > 0) {
            assertThat(commit)
                    .isEqualTo(truth.version(commit.version()).commit().info());
        }
        return commit;
    }

    private long recentVersion(int within) {
        long newest = truth.model.version();
        return newest - random.nextLong(Math.min(newest, within) + 1);
    }
}
