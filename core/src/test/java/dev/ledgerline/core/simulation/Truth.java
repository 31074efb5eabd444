package dev.ledgerline.core.simulation;

import dev.ledgerline.api.Position;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What has really happened. The order of the commits comes from the slots as they become durable, and what each does
 * comes from a plain model.
 */
final class Truth {
    static final Edit NO_ACTIONS = new Edit(Map.of(), Set.of());

    final Model model = new Model();
    final Damage damage;
    /** Data files with a delete that may land at any time. */
    final Set<String> doomed = new HashSet<>();

    /** The newest in any answer, so that every coordinator meets positions that the others have only just given. */
    Position newestPosition;

    private final World world;
    private final DurableLog log;
    private final List<Version> versions = new ArrayList<>();
    private final List<Long> slots = new ArrayList<>();
    private final List<Map<String, Long>> epochs = new ArrayList<>(List.of(Map.of()));
    private final Map<String, Write> writes = new HashMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private Runs runs;
    private long revealedVersion;

    /** A commit in the log, with the actions that it holds there. */
    record Version(long number, Write write, Entry.Commit commit, Edit edit) {}

    Truth(World world) {
        this.world = world;
        this.log = new DurableLog(world, TableFixture.NAME);
        this.damage = new Damage(world);
    }

    /** Notes a version that a coordinator holds or has answered with, whether or not any client hears of it. */
    void reveal(long version) {
        revealedVersion = Math.max(revealedVersion, version);
    }

    /**
     * No answer to a request that is sent now may be older. A slot counts from when it is durable, unless its term's marker
     * is still in the store: then it counts from when any process holds it or has answered with it.
     */
    long revealedVersion() {
        return revealedVersion;
    }

    /** The table's log, with a closing slash. Until it has one, a folder that holds nothing. */
    String folder() {
        return Objects.requireNonNullElse(log.folder(), "nowhere/");
    }

    /** That of the last term, or null in format 4. */
    Long tenure() {
        return log.tenure();
    }

    Write newWrite() {
        Write write = new Write("w" + writes.size(), world.trueMillis(), revealedVersion);
        writes.put(write.name, write);
        return write;
    }

    /** Takes in the slots that have become durable, and shows each new version to {@code judge} before it applies. */
    void follow(Consumer<Version> judge) {
        do {
            if (!log.isMarked()) {
                reveal(model.version());
            }
        } while (log.advance((entry, slot) -> take(entry, slot, judge)));
    }

    /** Whether the store has had the slot of this version, and could lose it and still show that. */
    boolean hasSecondRecord(long number) {
        Entry.Commit commit = version(number).commit;
        return log.hasStored(slots.get((int) number - 1))
                && log.secondRecords().anyMatch(object -> {
                    String last = object.substring(object.lastIndexOf('/') + 1);
                    String confirmed = last.replaceFirst(".*-after-", "");
                    return Long.parseLong(confirmed.split("-", -1)[1]) >= number
                            || (last.contains(TableFixture.SLOT_COPY)
                                    && Envelope.SLOT.read(world.store.objects(), object, Slot.class).commits().stream()
                                            .anyMatch(copied -> copied.version() == number
                                                    && copied.author().equals(commit.author())));
                });
    }

    List<String> unsettledSlots() {
        return log.unsettled();
    }

    private void take(Entry entry, long slot, Consumer<Version> judge) {
        world.scheduler.note("slot " + slot + " holds " + describe(entry));
        count(entry.getClass().getSimpleName());
        damage.note(entry, slot);
        if (entry instanceof Entry.Commit commit) {
            Write write = writes.get(commit.author().split("\\.", -1)[0]);
            Version version = new Version(commit.version(), write, commit, actionsOf(commit.change()));
            judge.accept(version);
            model.apply(version.edit);
            epochs.add(epochsAfter(write));
            versions.add(version);
            slots.add(slot);
            write.versions.add(commit.version());
        }
    }

    /** The last epoch of each app whose files that version has. */
    Map<String, Long> epochsAt(long number) {
        return epochs.get((int) number);
    }

    private Map<String, Long> epochsAfter(Write write) {
        Map<String, Long> next = new TreeMap<>(epochsAt(write.restored == null ? versions.size() : write.restored));
        if (write.options.app() != null) {
            next.put(write.options.app(), write.options.epoch());
        }
        return next;
    }

    Version version(long number) {
        return versions.get((int) number - 1);
    }

    List<Version> versionsAfter(long number) {
        return versions.subList((int) number, versions.size());
    }

    /**
     * Whether the version has truly been out of date for the shortest retention, the first, whatever the machines' clocks
     * say. The store's clock is trusted to a second.
     */
    boolean mayHaveExpired(long number) {
        return mayHaveExpired(number, world.trueMillis());
    }

    boolean mayHaveExpired(long number, long nowMillis) {
        return number < model.version()
                && Math.max(version(number + 1).commit.timeMillis(), version(number + 1).write.sentMillis)
                        < nowMillis + 1000 - world.scenario.table().retention().toMillis();
    }

    /** Whether by some machine's clock the write was first sent longer ago than keys are kept, and no position dates it. */
    boolean mayBeForgotten(Write write) {
        if (write.position != null) {
            return false;
        }
        long ageMillis = world.latestMillis()
                - write.sentMillis
                + world.scenario.maxSkew().toMillis();
        return ageMillis > world.scenario.table().keyRetention().toMillis();
    }

    void count(Object event) {
        counts.merge(event.toString(), 1L, Long::sum);
    }

    /** How often each fault, log entry and answer came up. */
    Map<String, Long> counts() {
        return counts;
    }

    private static String describe(Entry entry) {
        return entry instanceof Entry.Commit commit
                ? "version " + commit.version() + " by " + commit.author()
                : entry instanceof Entry.Repaired repaired ? "a repair of " + repaired.damaged() : entry.toString();
    }

    private Edit actionsOf(Change change) {
        return new Edit(sizes(change.adds()), sizes(change.removes()).keySet());
    }

    private Map<String, Long> sizes(List<RunRef> refs) {
        if (runs == null) {
            runs = Storage.in(
                            Catalog.placementOf(world.store.objects(), TableFixture.NAME)
                                    .logFolder(world.store.objects()),
                            world.resources(new ManualClock(0)))
                    .runs();
        }
        Map<String, Long> sizes = new TreeMap<>();
        for (RunRef ref : refs) {
            for (EntryCursor entry = runs.open(ref).entries(); entry.advance(); ) {
                sizes.put(entry.path(), entry.size());
            }
        }
        return sizes;
    }
}
