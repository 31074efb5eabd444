package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.cluster.CallOrigin;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Term;
import dev.ledgerline.core.tenure.Witness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Several processes over one faulty store, beside the model of their table. Everything runs on the caller's thread: to
 * pause a process, a test does the others' work inside one of its store steps.
 */
final class Cluster implements AutoCloseable {
    static final Duration RETENTION = Duration.ofMinutes(30);
    static final TableDefinition DEFINITION =
            TableFixture.FILES_OPTIONAL.withCheckpointInterval(3).withRetention(RETENTION);

    /** The write that ends a term, and the read that shows it to last, in either format. */
    static final Predicate<StoreStep> END_OF_TERM = Kind.CREATE.of("/ended/").or(Kind.CREATE.of(Tenures.FOLDER));

    static final Predicate<StoreStep> LOOK_AT_TERM =
            Kind.READ.of("/terms/").or(Kind.READ.of(Tenures.FOLDER)).or(Kind.LIST.of(Tenures.FOLDER));

    final Model model;
    final ManualClock clock;
    final FaultyStore store;

    private final List<Node> nodes = new ArrayList<>();

    /** A forwarded request on its way. */
    interface Delivery {
        byte[] arrive();
    }

    /** What the network does with a forwarded request. */
    interface Link {
        byte[] carry(Delivery delivery);
    }

    Cluster(TableDefinition definition) {
        this(definition, false);
    }

    /** @param isOldStore whether release 0.4.0 has served it, so that it is written in format 4 */
    Cluster(TableDefinition definition, boolean isOldStore) {
        this(new Model(), new ManualClock(1), new MemoryStore());
        if (isOldStore) {
            TableFixture.markAsOld(store.objects());
        }
        start().ledger.create(TableFixture.NAME, definition);
    }

    private Cluster(Model model, ManualClock clock, MemoryStore objects) {
        this.model = model;
        this.clock = clock;
        this.store = new FaultyStore(objects);
    }

    /** The same table at the same time, with no process running. */
    Cluster fork() {
        return new Cluster(model.copy(), twinOfClock(), store.durableObjects());
    }

    /** A process that takes the table over whenever it writes. */
    Node start() {
        return start("");
    }

    /** A coordinator, which passes writes on to the sequencer. */
    Node start(String address) {
        return start(address, false);
    }

    /** A process to which the store is remote, so that it reads runs through a block cache. */
    Node startFarAway(String address) {
        return start(address, true);
    }

    private Node start(String address, boolean isFarAway) {
        return start(address, isFarAway, TestResources.create(96 << 20, 1 << 30, clock, Cores.inline()));
    }

    /** A command for which time passes while the others' clocks stand still. */
    Node startWithOwnClock() {
        return start("", false, TestResources.create(96 << 20, 1 << 30, twinOfClock(), Cores.inline()));
    }

    /** The same for a coordinator whose store is remote. */
    Node startRemoteWithOwnClock(String address) {
        Node node = start(address, false, TestResources.create(96 << 20, 1 << 30, twinOfClock(), Cores.inline()));
        node.store.moveFarAway();
        return node;
    }

    private ManualClock twinOfClock() {
        ManualClock twin = new ManualClock(clock.randomLong());
        twin.advance(Duration.ofMillis(clock.nowMillis() - twin.nowMillis()));
        return twin;
    }

    /** A coordinator whose local directory outlasts it. */
    Node startIn(Path localDir, String address) {
        return start(address, false, TestResources.in(localDir, 96 << 20, clock, Cores.inline()));
    }

    private Node start(String address, boolean isFarAway, TestResources resources) {
        Node node = new Node(address, isFarAway, resources, ReadProof.STORE);
        nodes.add(node);
        return node;
    }

    /** A coordinator whose store is remote, so that it overlaps its slots and asks the sequencer. */
    Node startRemote(String address) {
        Node node = start(address);
        node.store.moveFarAway();
        return node;
    }

    /** The same with {@code --proof witnesses}. */
    Node startWitnessed(String address) {
        Node node = new Node(
                address, false, TestResources.create(96 << 20, 1 << 30, clock, Cores.inline()), ReadProof.WITNESSES);
        nodes.add(node);
        node.store.moveFarAway();
        return node;
    }

    /** Makes them members that know each other, and lets their one-way messages arrive. */
    void meet(Node... members) {
        for (int round = 0; round < 2; round++) {
            clock.advance(Duration.ofSeconds(11));
            for (Node member : members) {
                member.complaintLink = Delivery::arrive;
                member.ledger.members().tend();
                member.ledger.members().greet();
            }
        }
    }

    /** Where the table's log lies, with a closing slash. */
    String logFolder() {
        return TableFixture.logFolder(store.objects());
    }

    /** The name that a slot has in the log's folder, or will have if the term goes on. */
    String slotName(long number) {
        Resources resources = nodes.isEmpty()
                ? start().resources.resources()
                : nodes.get(0).resources.resources();
        return TableFixture.slotName(store.objects(), resources, number);
    }

    List<String> objects(String folder) {
        return store.objects().list(logFolder() + folder, "", Integer.MAX_VALUE);
    }

    /** Whether a new process would find all the records that end the term of the log's last slot. */
    boolean hasLastTermEnded() {
        TableLog log = freshLog();
        return log.head().liveness().hasEnded(lastTermOf(log));
    }

    /** Whether a new process would find that nobody has set out to end the term of the log's last slot. */
    boolean isLastTermUnended() {
        TableLog log = freshLog();
        return log.head().liveness().isUnended(lastTermOf(log));
    }

    /** Ends that term, as a takeover does that gets no further. */
    void endLastTerm() {
        TableLog log = freshLog();
        log.head().liveness().end(lastTermOf(log));
    }

    private TableLog freshLog() {
        Binding binding = Binding.unpublished(TableFixture.NAME, TableFixture.placement(store.objects()));
        return TableLog.open(store.objects(), binding, nodes.get(0).resources.resources());
    }

    private static Term lastTermOf(TableLog log) {
        return log.history().newest(List.of(), Set.of()).lastTerm();
    }

    /** Of slots, the last first. */
    List<String> copies() {
        return store.objects().list(Catalog.FOLDER, "", Integer.MAX_VALUE).stream()
                .filter(name -> name.contains(TableFixture.SLOT_COPY))
                .toList();
    }

    /** Afterwards only their names tell of the last slots, as a milestone's does. */
    void damageCopies() {
        copies().forEach(name -> store.objects().truncate(name, 10));
    }

    /** As if the last commits had never been answered, or the store had lost this record of them too. */
    void loseMilestones() {
        store.objects()
                .delete(store.objects().names().stream()
                        .filter(name -> name.contains("/0-reached"))
                        .toList());
    }

    String dataFile(String path) {
        return TableFixture.placement(store.objects()).location() + "/" + path;
    }

    boolean hasDataFile(String path) {
        return store.objects().size(dataFile(path)) >= 0;
    }

    /** A new process reads the newest version from a copy of the store as a power cut would leave it. */
    void assertDurable() {
        try (Cluster after = fork()) {
            Node node = after.start();
            node.assertCurrent();
            assertThat(node.table().verify().problems()).isEmpty();
        }
    }

    @Override
    public void close() {
        for (Node node : nodes) {
            node.ledger.planner().close();
            node.resources.close();
        }
    }

    final class Node implements Peers {
        final FaultyStore store = Cluster.this.store.newProcess();
        final TestResources resources;
        final Ledger ledger;
        Link link = Delivery::arrive;
        Link feedLink = Delivery::arrive;
        Link proofLink = Delivery::arrive;
        Link complaintLink = lost -> new byte[0];

        /** If set, it makes the calls in the place of {@link #link}, and need not wait for them. */
        Function<byte[], Pending<byte[]>> line;

        /** Who answers this process at an address, whatever their own address and store. */
        final Map<String, Node> aliases = new HashMap<>();

        boolean hearsPings = true;
        Predicate<String> reachesWitness = peer -> true;
        boolean isOfferedProofs = true;
        boolean isMendedJustInTime;
        int shortPings;
        Predicate<Health> givesUpLastCall = health -> false;
        CallOrigin originOfLastCall;
        Duration feedPatience = Duration.ZERO;

        /** The peers that answer even a short ping. */
        final Set<String> prompt = new HashSet<>();

        /** The peers that reply to a ping, but only that their store fails. */
        final Set<String> stuck = new HashSet<>();

        /** What peers say of themselves in answer to any ping. */
        final Map<String, Health> reports = new HashMap<>();

        final Set<String> suspects = new HashSet<>();

        private final String address;

        private Node(String address, boolean isFarAway, TestResources resources, ReadProof proof) {
            this.resources = resources;
            if (isFarAway) {
                store.moveFarAway();
            }
            this.address = address;
            this.ledger = new Ledger(
                    isFarAway ? new BlockCache(store, resources.resources()) : store,
                    resources.resources(),
                    this,
                    proof);
        }

        Table table() {
            return ledger.table(TableFixture.NAME);
        }

        /** Commits without telling the model. */
        long send(Edit edit, CommitOptions options) {
            return TableFixture.commit(table(), edit, true, options);
        }

        /** Writes the data files, and commits them. */
        long commit(Edit edit) {
            edit.adds().keySet().forEach(path -> store.objects().create(dataFile(path), ByteBuffer.allocate(1)));
            assertThat(send(edit, CommitOptions.NONE)).isEqualTo(model.apply(edit));
            return model.version();
        }

        /** Adds one new file in each commit, with the checkpoints that fall due. */
        void append(int commits) {
            for (int i = 0; i < commits; i++) {
                commit(Edit.add("file-" + (model.version() + 1), model.version() + 1));
                ledger.checkpointDue();
            }
        }

        /** Goes on until cleanup has freed every slot that exists now, other than fences. */
        void outliveRetention() {
            append(6);
            clock.advance(RETENTION.plusMinutes(31));
            append(9);
            ledger.clean();
        }

        /** The change with its runs in the store, like a large one. */
        Change stored(Edit edit) {
            try (ChangeBuilder builder = table().newChange()) {
                return TableFixture.stored(table().log().storage(), TableFixture.build(builder, edit, true));
            }
        }

        /** Has it count the members as sharers of its disk. None of them lends anything. */
        void shareDisk() {
            Shares.attach(
                    ledger.members(),
                    table().log().storage().store(),
                    ledger.resources().disk(),
                    (address, asked, asker, request, isUrgent) ->
                            CompletableFuture.failedFuture(new IOException("It lends nothing.")));
        }

        void handIn(String merge, int task, Edit edit) {
            try (ChangeBuilder builder = table().merges().newResult(merge)) {
                Change result = TableFixture.stored(table().log().storage(), TableFixture.build(builder, edit, true));
                table().merges().putResult(merge, task, result);
            }
        }

        Map<String, Long> files(At at) {
            return table().reading(at, view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL));
        }

        long version() {
            return table().describe(At.newest()).version();
        }

        void assertCurrent() {
            assertThat(version()).isEqualTo(model.version());
            assertThat(files(At.newest())).isEqualTo(model.newest());
        }

        /** Stands still just before the next such step, while {@code others} happens. */
        void pauseAt(Predicate<StoreStep> step, Runnable others) {
            store.at(0, step, others);
        }

        @Override
        public String self() {
            return address;
        }

        @Override
        public Pending<byte[]> call(String peer, String table, byte[] request) {
            if (line != null) {
                return line.apply(request);
            }
            return Pending.blocking(
                    () -> link.carry(() -> at(peer).receive(table, request).finish()));
        }

        @Override
        public Pending<byte[]> call(String peer, String table, byte[] request, Predicate<Health> givesUp) {
            givesUpLastCall = givesUp;
            return call(peer, table, request);
        }

        @Override
        public Pending<byte[]> call(
                String peer, String table, byte[] request, Predicate<Health> givesUp, CallOrigin origin) {
            originOfLastCall = origin;
            return call(peer, table, request, givesUp);
        }

        @Override
        public void tell(String peer, String table, byte[] request) {
            complaintLink.carry(() -> at(peer).receive(table, request).finish());
        }

        @Override
        public boolean offersProofs(String peer) {
            return isOfferedProofs;
        }

        @Override
        public byte[] slotsAfter(String peer, String table, Feed.Question question, Duration patience) {

            feedPatience = patience;
            try {
                Link way = question.isForProof() ? proofLink : feedLink;
                return way.carry(() -> at(peer).slotsAfter(table, question));
            } catch (SimulatedCrash | NoSuchElementException dead) {
                return new byte[0];
            }
        }

        @Override
        public CompletableFuture<Optional<Report>> greet(String peer, long asked, long asker) {
            try {
                return CompletableFuture.completedFuture(
                        hearsPings ? at(peer).members().answer(asked, asker) : Optional.empty());
            } catch (SimulatedCrash | NoSuchElementException dead) {
                return CompletableFuture.failedFuture(dead);
            }
        }

        @Override
        public boolean dropCaches(String peer, String table, long asked, long asker, long beforeSlot) {
            return hearsPings && at(peer).dropCaches(table, asked, asker, beforeSlot);
        }

        @Override
        public CompletableFuture<Optional<Witness.Answer>> askWitness(String peer, Witness.Question question) {
            try {
                return CompletableFuture.completedFuture(
                        canCall(peer) && reachesWitness.test(peer)
                                ? at(peer).answerAsWitness(question)
                                : Optional.empty());
            } catch (SimulatedCrash dead) {
                return CompletableFuture.failedFuture(dead);
            }
        }

        private Ledger at(String peer) {
            if (aliases.containsKey(peer)) {
                return aliases.get(peer).ledger;
            }
            return nodes.stream()
                    .filter(node -> node.address.equals(peer))
                    .reduce((older, newer) -> newer)
                    .orElseThrow()
                    .ledger;
        }

        @Override
        public double suspicion(String peer) {
            return suspects.contains(peer) ? 1 : 0;
        }

        @Override
        public boolean hasJustReplied(String peer) {
            return stuck.contains(peer);
        }

        @Override
        public boolean isAlive(String peer) {
            return hearsPings;
        }

        @Override
        public Health health(String peer, String table) {
            return reports.getOrDefault(peer, hearsPings ? Health.SOUND : Health.SILENT);
        }

        @Override
        public Health promptHealth(String peer, String table) {
            shortPings++;
            if (isMendedJustInTime) {
                link = Delivery::arrive;
            }
            return reports.getOrDefault(
                    peer, isMendedJustInTime || prompt.contains(peer) ? Health.SOUND : Health.SILENT);
        }
    }
}
