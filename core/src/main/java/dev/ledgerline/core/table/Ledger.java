package dev.ledgerline.core.table;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FormerNames;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.StoreProbe;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.NoRoomException;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Witness;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.erasure.MemberCaches;
import dev.ledgerline.core.upkeep.pack.Census;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import dev.ledgerline.core.upkeep.vacuum.VacuumLag;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of one store, as one process serves them. Any number of ledgers may share a store. Thread-safe.
 *
 * <p>It starts no thread. {@link Maintenance} runs its background work; without that, commits write the checkpoints
 * that they are too far ahead of.
 */
public final class Ledger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

    private final Store root;
    private final Resources resources;
    private final Planner planner;
    private final Members members;
    private final Catalog catalog;
    private final Tenures tenures;
    private final OpenTables tables;
    private final NameChanges names;
    private final Migration migration;
    private final TableFinder finder;
    private final TableListing listing;
    private final UpkeepSchedule schedule;
    private final TableDiscovery discovery;
    private final Spreading spreading;
    private final TableLeases leases;
    private final BallastKeeper ballast;
    private final StoreContact contact;
    private final RetentionClock clock;
    private final PeerRequests peerRequests;
    private final MemberCaches caches;
    private final Resignation resignation;

    public Ledger(Store root, Resources resources, Peers peers) {
        this(root, resources, peers, ReadProof.STORE);
    }

    public Ledger(Store root, Resources resources, Peers peers, ReadProof proof) {
        this.root = root;
        this.resources = resources;
        this.planner = new Planner(resources);
        this.members = new Members(root, resources.platform(), peers::self, peers::greet);
        StoreProbe probe = new StoreProbe(resources.platform(), members.id());
        this.catalog = new Catalog(root, resources);
        this.clock = TableLog.newClock(root, resources);
        this.tenures = new Tenures(root, resources, members.id(), this::witnesses, peers::askWitness, proof);
        this.tables = new OpenTables(
                resources,
                catalog,
                binding -> new OpenTable(
                        root,
                        binding,
                        resources,
                        clock,
                        tenures,
                        planner,
                        peers,
                        members,
                        probe,
                        () -> maxTailBytes(binding.name())));
        this.finder = new TableFinder(root, resources, catalog, tables);
        this.listing = new TableListing(
                root, resources, catalog, finder, () -> !peers.self().isEmpty());
        this.names = new NameChanges(root, resources, catalog, tables, finder);
        this.migration = new Migration(catalog, finder, names, resources.platform());
        TableShares shares = new TableShares(members, peers);
        this.schedule = new UpkeepSchedule(resources, tables, finder, shares, new ChangeNotes(root));
        this.discovery = new TableDiscovery(resources.platform(), catalog, tables, members, schedule);
        this.spreading = new Spreading(resources.platform(), tables, shares);
        this.leases = new TableLeases(tables, schedule);
        this.ballast = new BallastKeeper(root, resources.platform(), tables);
        this.peerRequests = new PeerRequests(tables, members, peers);
        this.caches = new MemberCaches(members, peers, resources);
        this.resignation = new Resignation(resources, tables, new ChangeNotes(root));
        this.contact = new StoreContact(root, resources.platform(), tables, probe);
    }

    /**
     * A ledger that is no coordinator. Its writes are as safe, but take a table away from the one that sequences it.
     */
    public static Ledger embedded(Store root, Resources resources) {
        return new Ledger(root, resources, Peers.NONE);
    }

    public Store store() {
        return root;
    }

    public Resources resources() {
        return resources;
    }

    RetentionClock clock() {
        return clock;
    }

    public Members members() {
        return members;
    }

    /** Plans over the {@link View}s of all tables. */
    public Planner planner() {
        return planner;
    }

    public Table create(String name, TableDefinition definition) {
        return create(name, definition, null);
    }

    /** A repeat with the same key and definition gives the table that the first made, even if that has been dropped. */
    public Table create(String name, TableDefinition definition, @Nullable String key) {
        definition.requireSeparateStorage();
        TableProperties.requireEffective(Map.of(), definition.properties());
        Platform platform = resources.platform();
        String request = "create " + new String(Json.toBytes(definition), StandardCharsets.UTF_8);
        String mark = key != null && key.startsWith(TableInfo.AWAITS_ROWS) ? TableInfo.AWAITS_ROWS : "";
        String fresh = mark + new UUID(platform.randomLong(), platform.randomLong());
        String id = names.create(names.keyOf(requireName(name), request, key), fresh, definition);
        return new Table(name, id, null, finder, names);
    }

    /**
     * Makes a prepared log the table of this name, in one step for readers. A table that has the name is sealed, unless
     * its log is damaged. A repeat with the same key and {@code expected} changes nothing.
     *
     * @param expected the catalog's newest record of the name, or null if it has none. It conflicts if that has changed
     * @param highestOldVersion it conflicts, with the table's version, if the table that has the name has passed this
     */
    public void bind(
            String name,
            @Nullable CatalogRecord expected,
            Placement placement,
            String tableId,
            String key,
            long highestOldVersion) {
        names.bind(names.keyOf(requireName(name), "bind", key), expected, placement, tableId, highestOldVersion);
    }

    /** Conflicts if a rename has freed the name, but Kafka Connect may still commit under it. */
    public void requireNoSinkUnderFormerName(String name) {
        names.requireNoSinkUnderFormerName(requireName(name));
    }

    /** A handle for a drop or a rename, whose refusal must last even if the name has never been used. */
    public Table tableToEnd(String name, @Nullable String id) {
        return new Table(requireName(name), id, null, finder, names);
    }

    /** For a drop or a recovery, which must work even if the name's record in the catalog is damaged. */
    public void rebuildRecordIfLost(String name) {
        new RecordRepair(root, catalog, finder.unnamed()).rebuildIfLost(requireName(name));
    }

    /** The highest version of the table of this name that can be found, even if its log is damaged; -1 if there is none. */
    public long highestVersion(String name) {
        return names.highestVersion(requireName(name));
    }

    /** The table that has this name when the handle is first used. If there is none, its calls say so. */
    public Table table(String name) {
        return table(name, null);
    }

    /** The table of this name and {@linkplain Table#id id}, or of any id if that is null. */
    public Table table(String name, @Nullable String id) {
        return new Table(name, id, finder.open(requireName(name)), finder, names);
    }

    /**
     * For a server with many requests at once: reads a closed table in, once there is memory for it beside the others that
     * requests have brought in. The caller closes the result when it has done with the table.
     *
     * @return null if the table is in memory already, or there is none
     */
    public Allowance.@Nullable Share admit(String name) {
        return tables.loadIfAbsent(requireName(name));
    }

    /** Whether the catalog has a table under this name, which may be any text. It opens none. */
    public boolean has(String name) {
        CatalogRecord record = Catalog.isName(name) ? catalog.peek(name) : null;
        return record != null && record.placement() != null;
    }

    /** The table that has this name, or else the one that has left it free by a rename. */
    public Optional<FormerNames.Found> follow(String name) {
        return FormerNames.follow(catalog, requireName(name));
    }

    /** The names of the tables, in order. */
    public List<String> tables() {
        return listing.all();
    }

    /** Those that have this name in any letter case. No other table's trouble holds it up. */
    public List<String> tablesNamed(String name) {
        return listing.only(name::equalsIgnoreCase);
    }

    /** The newest version of the table with this name and id, unless it has been dropped. Keeps no table in memory. */
    public OptionalLong newestVersion(String name, String id) {
        TableFinder.Summary summary = finder.summarize(requireName(name));
        return id.equals(summary.id()) ? OptionalLong.of(summary.version()) : OptionalLong.empty();
    }

    /** Carries out what another coordinator passed on through {@link Peers#call}. */
    public Pending<byte[]> receive(String table, byte[] request) {
        return receive(table, request, Duration.ZERO);
    }

    /** The same for a call that has queued here for so long. */
    public Pending<byte[]> receive(String table, byte[] request, Duration waited) {
        return peerRequests.receive(requireName(table), request, waited);
    }

    /** Answers {@link Peers#slotsAfter}. */
    public byte[] slotsAfter(String table, Feed.Question question) {
        return peerRequests.slotsAfter(table, question);
    }

    /** For an erasure of one of the tables. */
    public MemberCaches caches() {
        return caches;
    }

    /** Answers {@link Peers#dropCaches}. */
    public boolean dropCaches(String table, long asked, long asker, long beforeSlot) {
        boolean isMeant = members.accepts(asked, asker);
        if (isMeant) {
            OpenTable open = tables.peek(table);
            caches.dropHere(open == null ? null : open.log(), beforeSlot);
        }
        return isMeant;
    }

    /** Answers {@link Peers#askWitness}, from memory. */
    public Optional<Witness.Answer> answerAsWitness(Witness.Question question) {
        return tenures.answer(question);
    }

    private List<Witness> witnesses() {
        return members.alive().stream()
                .map(member -> new Witness(member.id(), member.address()))
                .toList();
    }

    /** A task for a worker. Tables take turns. */
    public Optional<Lease> lease() {
        return leases.take();
    }

    /** What this process last knew of each open table. Reads nothing. */
    public List<TableStatus> status() {
        return statusOf(tables.all());
    }

    /** The same for the tables that are in use. */
    public List<TableStatus> statusOfAwake() {
        return statusOf(tables.awake());
    }

    private static List<TableStatus> statusOf(Collection<OpenTable> tables) {
        return tables.stream()
                .filter(table -> table.log().head().peek().exists())
                .map(OpenTable::status)
                .toList();
    }

    /** Of each table that this process sequences. Reads nothing. */
    public Map<String, VacuumLag> vacuumLags() {
        Map<String, VacuumLag> lags = new HashMap<>();
        for (OpenTable table : tables.all()) {
            TableState state = table.log().head().peek();
            // A follower that sleeps may not have heard of a vacuum.
            if (state.exists() && table.log().head().leads(state)) {
                lags.put(table.name(), VacuumLag.of(state, table.log().nowMillis()));
            }
        }
        return lags;
    }

    /** The last count of each table that this process sequences. Reads nothing, and has stale ones renewed. */
    public Map<String, Census.Totals> sizes() {
        Map<String, Census.Totals> sizes = new HashMap<>();
        for (OpenTable table : tables.all()) {
            TableState state = table.log().head().peek();
            Census.Totals totals = state.exists() && table.log().head().leads(state)
                    ? table.packer().census().peek()
                    : null;
            if (totals != null) {
                sizes.put(table.name(), totals);
            }
        }
        return sizes;
    }

    /** Whether all that the open tables want on the local disk has been fetched, as far as it fits. Reads nothing. */
    public boolean isFilled() {
        return tables.all().stream().allMatch(table -> table.maintenance().isFilled());
    }

    /** False while the store does not answer this process at all, so that clients should ask another. Reads nothing. */
    public boolean canRead() {
        return !contact.isLost();
    }

    /** The tables for which the store fails this process, so that a peer may do better. Reads nothing. */
    public List<String> stuckTables() {
        return contact.stuckTables();
    }

    /** Writes the oldest checkpoints that are due in each table. Returns whether there was any to write. */
    public boolean checkpointDue() {
        return forEachTable(TableMaintenance::checkpoint);
    }

    /** Does at most one compaction of each size for each table. Returns whether there was any to do. */
    public boolean compactDue() {
        boolean small = compactDue(Compactor.Size.SMALL);
        return compactDue(Compactor.Size.LARGE) || small;
    }

    /** Takes in the keys that workers have read, and offers them more files. Returns whether it did either. */
    boolean fillKeysDue() {
        return forEachTable(TableMaintenance::fillKeys);
    }

    /** Reports which indexes plans use, and builds some of those that are missing. Returns whether it built any. */
    public boolean indexDue() {
        return forEachTable(maintenance -> {
            maintenance.reportIndexUse();
            return maintenance.index();
        });
    }

    /** Fetches a few runs ahead of need for each table. Returns whether there was any. */
    public boolean warmDue() {
        boolean worked = false;
        for (RunKeeper.Kind lane : RunKeeper.Kind.values()) {
            worked |= warm(lane);
        }
        return worked;
    }

    /** One round of the light background work: following the logs, tending merges and sequencers, and cleanup. */
    public void tidy() {
        migrate();
        checkContact();
        clock.tend();
        members.tend();
        members.greet();
        follow();
        tables.all().forEach(table -> {
            table.maintenance().recordMilestone();
            table.maintenance().audit(openCount(), tables.areFewAwake());
        });
        watch();
        tend();
        clean();
    }

    /**
     * Hands the tables over, so that the next write elsewhere need not wait. Reads go on working. Those whose turn has not
     * come within a few seconds of the first call are left to be taken over.
     */
    public void resign() {
        resignation.run();
    }

    @Override
    public void close() {
        resign();
        planner.close();
        tables.close();
    }

    boolean compactDue(Compactor.Size lane) {
        return forEachTable(maintenance -> maintenance.compact(lane));
    }

    Platform platform() {
        return resources.platform();
    }

    /** Follows one table's log, which may be the first reading of it. */
    void follow(OpenTable table) {
        contact.recheck(table.log().log());
        if (tables.isLoaded(table.name())) {
            table.maintenance().follow();
            return;
        }
        try (Allowance.Share unused = tables.awaitRoomIfAbsent(table.name())) {
            // Those that were read meanwhile may have closed it.
            if (tables.peek(table.name()) != null) {
                table.maintenance().follow();
                tables.remeasure(table);
            }
        } catch (NoRoomException e) {
            LOG.debug("{} is read later: {}", table.name(), e.detail());
        }
    }

    void recheckContact(OpenTable table) {
        contact.recheck(table.log().log());
    }

    void checkContact() {
        contact.check();
    }

    void probeStore() {
        contact.probe();
    }

    int openCount() {
        return tables.count();
    }

    OpenTables openTables() {
        return tables;
    }

    boolean warm(RunKeeper.Kind lane) {
        return forEachTable(maintenance -> maintenance.warm(lane));
    }

    void follow() {
        tables.all().forEach(this::follow);
    }

    void watch() {
        tables.all().forEach(table -> table.maintenance().watch());
    }

    void tend() {
        tables.all().forEach(table -> table.maintenance().tend());
        discover();
    }

    /** Has the catalog name the tables of formats 1 and 2, unless that is done or was tried a moment ago. */
    public void migrate() {
        migration.runIfDue();
    }

    /** Begins to read a remote store's first tables, which takes a dozen requests in turn. Returns at once. */
    public void beginLoading() {
        if (root.isRemote()) {
            resources.platform().start(finder::loadFirst);
        }
    }

    /** Of the store. */
    public String location() {
        return root.location();
    }

    /** Closes the tables that no longer fit, and learns of those that others have created. */
    void discover() {
        tables.fit();
        discovery.runIfDue();
    }

    UpkeepSchedule schedule() {
        return schedule;
    }

    Spreading spreading() {
        return spreading;
    }

    void restoreBallast() {
        ballast.restoreIfDue();
    }

    void clean() {
        tables.all().forEach(table -> table.maintenance().clean());
    }

    public static String requireName(String name) {
        if (!Catalog.isName(name)) {
            throw LedgerlineException.badRequest(
                    "A table's name has up to 128 letters, digits, '_', '.' and '-', and starts "
                            + "with a letter or a digit.");
        }
        return name;
    }

    private boolean forEachTable(Predicate<TableMaintenance> work) {
        boolean worked = false;
        for (OpenTable table : tables.all()) {
            worked |= work.test(table.maintenance());
        }
        return worked;
    }

    private long maxTailBytes(String name) {
        return tables.maxTailBytes(name);
    }
}
