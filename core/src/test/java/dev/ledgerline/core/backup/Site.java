package dev.ledgerline.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.table.TablePins;
import dev.ledgerline.core.table.View;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A served store and a store of backups, in one faulty store. Everything runs on the caller's thread: to pause a process,
 * a test does the others' work inside one of its store steps. A data file's content is a text.
 */
final class Site implements AutoCloseable {
    static final String NAME = "t";
    static final String SERVED = "served";
    static final String BACKUPS = "backups";
    static final Duration RETENTION = Duration.ofSeconds(10);
    static final TableDefinition DEFINITION =
            TableFixture.DEFINITION.withCheckpointInterval(3).withRetention(RETENTION);
    static final Backup.Options PLAIN = new Backup.Options(false, false);
    static final Recover.Options FREE = new Recover.Options(null, false, false);
    static final Recover.Options REPLACE = new Recover.Options(null, true, false);

    final ManualClock clock;
    final FaultyStore store;
    private final List<Node> nodes = new ArrayList<>();

    Site() {
        this(new ManualClock(1), new MemoryStore());
    }

    private Site(ManualClock clock, MemoryStore objects) {
        this.clock = clock;
        this.store = new FaultyStore(objects);
    }

    /** What a power cut would leave, with no process running. */
    Site fork() {
        ManualClock twin = new ManualClock(clock.randomLong());
        twin.advance(Duration.ofMillis(clock.nowMillis() - twin.nowMillis()));
        return new Site(twin, store.durableObjects());
    }

    Node start() {
        return start(SERVED);
    }

    Node start(String folder) {
        return start(folder, NAME);
    }

    Node start(String folder, String name) {
        Node node = new Node(folder, name);
        nodes.add(node);
        return node;
    }

    MemoryStore objects() {
        return store.objects();
    }

    List<String> names(String prefix) {
        return objects().list(prefix, "", Integer.MAX_VALUE);
    }

    /** The one object under {@code prefix} whose name ends so. */
    String only(String prefix, String ending) {
        List<String> found =
                names(prefix).stream().filter(name -> name.endsWith(ending)).toList();
        assertThat(found).hasSize(1);
        return found.get(0);
    }

    void put(String name, String content) {
        objects().delete(List.of(name));
        store.create(name, ByteBuffer.wrap(content.getBytes(UTF_8)));
    }

    void remove(String prefix) {
        objects().delete(names(prefix));
    }

    void copy(String from, String to) {
        names(from)
                .forEach(name -> store.create(
                        to + name.substring(from.length()),
                        ByteBuffer.wrap(objects().read(name))));
    }

    static String relative(String location) {
        return location.substring("memory/".length());
    }

    /** What a new store would hold after a recovery from the backups. */
    Map<String, String> backedUp() {
        return backedUp(FREE);
    }

    Map<String, String> backedUp(Recover.Options options) {
        try (Site elsewhere = fork()) {
            elsewhere.remove(SERVED);
            Node node = elsewhere.start();
            node.recover(options);
            return node.contents();
        }
    }

    @Override
    public void close() {
        stopAll();
    }

    /** As if their processes were killed. */
    void stopAll() {
        for (Node node : nodes) {
            node.ledger.planner().close();
            node.resources.close();
        }
        nodes.clear();
    }

    /** A process that is both a command and its coordinator, and takes the table over whenever it writes. */
    final class Node {
        final FaultyStore store = Site.this.store.newProcess();
        /** How many threads the last blocking work could have had. */
        int width;

        final TestResources resources = TestResources.create(96 << 20, 1 << 30, clock, notingWidth(Cores.inline()));
        final Ledger ledger;
        ContentCheck check = ContentCheck.NONE;
        private final String name;

        private Node(String folder, String name) {
            this.name = name;
            this.ledger = Ledger.embedded(store.under(folder), resources.resources());
        }

        private Cores notingWidth(Cores cores) {
            return (Cores) Proxy.newProxyInstance(
                    Cores.class.getClassLoader(), new Class<?>[] {Cores.class}, (proxy, method, arguments) -> {
                        width = method.getName().equals("forEachBlocking")
                                ? (int) arguments[arguments.length - 2]
                                : width;
                        try {
                            return method.invoke(cores, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
        }

        Table table() {
            return ledger.table(name);
        }

        TableInfo info() {
            return table().describe(At.newest());
        }

        String folder() {
            return relative(info().location());
        }

        Node create() {
            ledger.create(name, DEFINITION);
            return this;
        }

        long add(String path, String content) {
            return add(path, content, CommitOptions.NONE);
        }

        long add(String path, String content, CommitOptions options) {
            put(folder() + "/" + path, content);
            return commit(Model.Edit.add(path, content.length()), options);
        }

        /** Adds one file in each commit. */
        Node append(String... paths) {
            Stream.of(paths).forEach(path -> add(path, "rows of " + path));
            return this;
        }

        long commit(Model.Edit edit, CommitOptions options) {
            long version = TableFixture.commit(table(), edit, true, options);
            ledger.checkpointDue();
            return version;
        }

        long commitLines(String lines) {
            byte[] bytes = lines.getBytes(UTF_8);
            return table().commitLines(bytes, bytes.length, CommitOptions.NONE).version();
        }

        void removeEntry(String path) {
            commit(Model.Edit.remove(path), CommitOptions.NONE);
        }

        /** Lets every version so far expire, and deletes all that it can. */
        void outliveRetention() {
            table().checkpoint(true);
            for (int i = 0; i < 15; i++) {
                append("filler-" + info().version());
                clock.advance(i == 5 ? RETENTION.multipliedBy(2) : Duration.ZERO);
            }
            ledger.tidy();
            table().vacuum().run(false, path -> {});
        }

        /** The newest version's files, by path. One that is absent has no content. */
        Map<String, String> contents() {
            return contentsAt(At.newest());
        }

        Map<String, String> contentsAt(At at) {
            String folder = folder();
            Map<String, String> contents = new TreeMap<>();
            table().reading(at, view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL))
                    .keySet()
                    .forEach(path -> {
                        byte[] content = objects().read(folder + "/" + path);
                        contents.put(path, content == null ? "" : new String(content, UTF_8));
                    });
            return contents;
        }

        /** Its entries with their statistics, as a plan gives them. */
        List<String> entries() {
            View view = table().read(At.newest());
            JsonBuffer lines = new JsonBuffer(1 << 16);
            for (MaskedRun run : view.files()) {
                RoaringBitmap rows = RoaringBitmap.bitmapOfRange(0, run.run().rows());
                run.dead().removeFrom(rows);
                new ActionWriter(view.definition()).planAdds(run.run(), rows, true, lines);
            }
            return new String(lines.array(), 0, lines.size(), UTF_8)
                    .lines()
                    .sorted()
                    .toList();
        }

        CopyReport backup() {
            return backup(PLAIN);
        }

        CopyReport backup(Backup.Options options) {
            return backup(options, BACKUPS);
        }

        CopyReport backup(Backup.Options options, String target) {
            return backUpInto(target, options).copy();
        }

        Backup.Result backUpInto(String target, Backup.Options options) {
            TablePins pins = table().pins();
            PinInfo pin = pins.pin(Long.toHexString(clock.randomLong()));
            Backup.Result result =
                    new Backup(store.under(target).under(name), copier(), options).run(pin, () -> pins.renew(pin.id()));
            pins.release(pin.id());
            return result;
        }

        Recover.Result recover(Recover.Options options) {
            return recover(options, BACKUPS);
        }

        Recover.Result recover(Recover.Options options, String from) {
            Recoveries recoveries = recoveries();
            return new Recover(copier(), options).run(store.under(from), name, recoveries::begin, recoveries::publish);
        }

        Recoveries recoveries() {
            return new Recoveries(ledger, name);
        }

        Copier copier() {
            return new Copier(
                    location -> location.equals(store.location()) ? store : store.under(relative(location)),
                    resources.resources(),
                    check,
                    Meter.NONE);
        }
    }
}
