package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.backup.Backup;
import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.backup.Meter;
import dev.ledgerline.core.backup.Recover;
import dev.ledgerline.core.backup.Recoveries;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.table.TablePins;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A name whose table is written, vacuumed, backed up and replaced by its backups, all at once. The commands that copy
 * die, and stand still, at any moment. A data file holds its own path.
 */
final class Recovering {
    private static final String NAME = "recovered";
    private static final String BACKUPS = "_backups";

    private final World world;

    /** By table id. */
    private final Map<String, Incarnation> tables = new HashMap<>();

    /** The paths of every version that was pinned, whose number no other table of the name has. */
    private final Map<Long, Set<String>> pinned = new HashMap<>();

    private long highestSeen;
    private int names;

    private static final class Incarnation {
        final Set<String> acknowledged = new TreeSet<>();
        final Set<String> mayBeRemoved = new HashSet<>();
    }

    private record Listed(TableInfo info, Set<String> paths) {}

    Recovering(World world) {
        this.world = world;
    }

    void write(Machine machine) {
        TableInfo info = request(
                        machine, ledger -> (ledger.tables().contains(NAME) ? ledger.table(NAME) : create(ledger))
                                .describe(At.newest()))
                .orElse(null);
        if (info == null) {
            return;
        }
        Incarnation table = tableOf(info);
        List<String> removable = table.acknowledged.stream()
                .filter(path -> !table.mayBeRemoved.contains(path))
                .toList();
        if (removable.size() > 3 && world.chance(50)) {
            String path = world.pick(removable);
            table.mayBeRemoved.add(path);
            commit(machine, info, Edit.remove(path));
            request(machine, ledger -> ledger.table(NAME)
                    .vacuum()
                    .run(false, gone -> world.truth.count("vacuumed beside a backup")));
            return;
        }
        String path = "file-" + names++;
        open(world.store.newProcess(), info.location()).create(path, ByteBuffer.wrap(path.getBytes(UTF_8)));
        if (commit(machine, info, Edit.add(path, path.length()))) {
            table.acknowledged.add(path);
        }
    }

    /** No version is served below one that was, none lacks a confirmed file, and every file that it lists is there. */
    void read(Machine machine) {
        long floor = highestSeen;
        Map<String, Set<String>> confirmed = new HashMap<>();
        tables.forEach((id, table) -> confirmed.put(id, Set.copyOf(table.acknowledged)));
        list(machine, At.newest()).ifPresent(listed -> {
            TableInfo info = listed.info();
            Incarnation table = tableOf(info);
            assertThat(info.version()).as("the newest version").isGreaterThanOrEqualTo(floor);
            highestSeen = Math.max(highestSeen, info.version());
            for (String path : confirmed.getOrDefault(info.id(), Set.of())) {
                assertThat(listed.paths().contains(path) || table.mayBeRemoved.contains(path))
                        .as("%s is kept", path)
                        .isTrue();
            }
            for (String path : listed.paths()) {
                if (!table.mayBeRemoved.contains(path)) {
                    assertThat(world.store.objects().read(relative(info.location()) + "/" + path))
                            .as(path)
                            .isEqualTo(path.getBytes(UTF_8));
                    table.acknowledged.add(path);
                }
            }
        });
    }

    /** Whether a backup and a recovery of it succeed now. */
    boolean worksAgain(Machine machine) {
        long before = world.truth.counts().getOrDefault("recovered", 0L);
        write(machine);
        backUp(machine);
        recover(machine);
        read(machine);
        return world.truth.counts().getOrDefault("recovered", 0L) > before;
    }

    void backUp(Machine machine) {
        String id = "pin-" + names++;
        PinInfo pin = ask(machine, ledger -> ledger.table(NAME).pins().pin(id));
        Function<Ledger, TablePins> pins =
                ledger -> ledger.table(NAME, pin.tableId()).pins();
        list(machine, At.version(pin.version()))
                .filter(listed -> listed.info().id().equals(pin.tableId()))
                .ifPresent(listed -> pinned.put(pin.version(), listed.paths()));
        new Backup(machine.store.under(BACKUPS).under(NAME), copierOf(machine), new Backup.Options(false, false))
                .run(pin, () -> ask(machine, ledger -> pins.apply(ledger).renew(id)));
        world.truth.count("backed up");
        request(machine, ledger -> {
            pins.apply(ledger).release(id);
            return true;
        });
    }

    void recover(Machine machine) {
        Recover.Result result = new Recover(copierOf(machine), new Recover.Options(null, true, false))
                .run(
                        machine.store.under(BACKUPS),
                        NAME,
                        request -> ask(machine, ledger -> insistOn(ledger, request)),
                        id -> ask(machine, ledger -> recoveriesOf(ledger).publish(id)));
        world.truth.count("recovered");
        long version = result.table().version();
        highestSeen = Math.max(highestSeen, version);
        Set<String> expected = pinned.get(result.copy().version());
        if (expected != null) {
            list(machine, At.version(version)).ifPresent(listed -> {
                if (listed.info().location().equals(result.table().location())) {
                    assertThat(listed.paths()).as("the recovered files").isEqualTo(expected);
                }
            });
        }
    }

    /** Runs a command in a process of its own. */
    void asCommand(Consumer<Machine> command) {
        Machine machine = world.faults.newOutsider();
        AtomicBoolean ended = new AtomicBoolean();
        world.scheduler.spawn(machine.tasks, "command", () -> {
            try {
                command.accept(machine);
            } catch (LedgerlineException e) {
                judge(e);
            } finally {
                ended.set(true);
            }
        });
        world.sleepUpTo(300);
        if (world.chance(15)) {
            machine.crash();
        } else if (world.chance(20)) {
            // The next command overlaps it.
            world.scheduler.freeze(machine.tasks, Duration.ofMillis(world.random.nextInt(8000)));
        } else {
            while (!ended.get() && !machine.store.hasCrashed()) {
                world.sleepUpTo(500);
            }
        }
    }

    private boolean commit(Machine machine, TableInfo info, Edit edit) {
        Optional<Long> version = request(
                machine, ledger -> TableFixture.commit(ledger.table(NAME, info.id()), edit, true, CommitOptions.NONE));
        highestSeen = Math.max(highestSeen, version.orElse(0L));
        return version.isPresent();
    }

    private Optional<Listed> list(Machine machine, At at) {
        return request(machine, ledger -> {
            Table table = ledger.table(NAME);
            TableInfo info = table.describe(at);
            return table.reading(
                    At.version(info.version()),
                    view -> new Listed(
                            info,
                            new TreeSet<>(TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL)
                                    .keySet())));
        });
    }

    private Table create(Ledger ledger) {
        return ledger.create(NAME, world.scenario.table());
    }

    private Incarnation tableOf(TableInfo info) {
        return tables.computeIfAbsent(info.id(), id -> new Incarnation());
    }

    /** Keeps refusals from the referee, who would take them for those of its own table. */
    private <T> Optional<T> request(Machine machine, Function<Ledger, T> work) {
        return world.network.request(machine, ledger -> {
            try {
                return work.apply(ledger);
            } catch (LedgerlineException e) {
                judge(e);
                return null;
            }
        });
    }

    /** A fault may refuse anything, but nothing is ever missing. */
    private void judge(LedgerlineException refusal) {
        world.scheduler.note(refusal.detail());
        assertThat(refusal.code())
                .as(refusal.detail())
                .isNotIn(ErrorCode.CORRUPT, ErrorCode.BAD_REQUEST, ErrorCode.INTERNAL);
    }

    private <T> T ask(Machine machine, Function<Ledger, T> request) {
        return request(machine, request)
                .or(() -> request(machine, request))
                .orElseThrow(() -> LedgerlineException.busy("The request was refused or not answered."));
    }

    /** The rescuer means to go back to the same backup again. */
    private static RecoveryInfo insistOn(Ledger ledger, RecoveryRequest request) {
        try {
            return recoveriesOf(ledger).begin(request);
        } catch (LedgerlineException e) {
            Matcher id = Pattern.compile("pass --discard (\\S+)\\.").matcher(e.detail());
            if (!id.find()) {
                throw e;
            }
            return recoveriesOf(ledger).begin(new RecoveryRequest(request.source(), true, id.group(1)));
        }
    }

    private static Recoveries recoveriesOf(Ledger ledger) {
        return new Recoveries(ledger, NAME);
    }

    private static Copier copierOf(Machine machine) {
        return new Copier(location -> open(machine.store, location), machine.resources, ContentCheck.NONE, Meter.NONE);
    }

    private static Store open(Store store, String location) {
        return store.under(relative(location));
    }

    private static String relative(String location) {
        return location.substring("memory/".length());
    }
}
