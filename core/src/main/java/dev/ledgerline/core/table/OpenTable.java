package dev.ledgerline.core.table;

import dev.ledgerline.api.IndexReport;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.cluster.BackgroundJobs;
import dev.ledgerline.core.cluster.CurrentLeader;
import dev.ledgerline.core.cluster.FindingsCount;
import dev.ledgerline.core.cluster.HeirRehearsal;
import dev.ledgerline.core.cluster.Leader;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.cluster.SharedJob;
import dev.ledgerline.core.cluster.StoreProbe;
import dev.ledgerline.core.cluster.WorkerLeases;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.state.Identity;
import dev.ledgerline.core.log.state.StateSize;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.RollCall;
import dev.ledgerline.core.sequence.SequencerProof;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.upkeep.indexing.IndexProgress;
import dev.ledgerline.core.upkeep.pack.Packer;
import dev.ledgerline.core.upkeep.prefetch.IndexReporter;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import dev.ledgerline.core.verify.IndexCheck;
import dev.ledgerline.core.verify.Verifier;
import dev.ledgerline.core.write.commit.Committer;
import dev.ledgerline.core.write.commit.EarlyFileSearch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What a process keeps for one table. Requests reach it through a {@link Table}. Thread-safe. */
final class OpenTable {
    /** The objects that serve a table, measured on an empty one. */
    private static final int FIXED_BYTES = 8 << 10;

    private static final long LARGE_RUN_BYTES = 4 << 20;

    private final TableLog table;
    private final CurrentLeader currentLeader;
    private final Planner planner;
    private final Store root;
    private final Recovery recovery;
    private final Router router;
    private final String self;
    private final Feed feed;
    private final FindingsCount findings = new FindingsCount();
    private final EarlyLookup earlyLookup;
    private final EarlyFileSearch earlySearch;
    private final TableMaintenance maintenance;
    private final WorkerLeases leases;
    private final Activity activity;
    private final Packer packer;
    private final SharedJob<VerifyReport> verification;
    private volatile @Nullable Measured measured;
    private final AtomicReference<UpkeepNeed> reported = new AtomicReference<>(UpkeepNeed.NONE);

    private record Measured(Identity identity, long bytes) {}

    OpenTable(
            Store root,
            Binding binding,
            Resources resources,
            RetentionClock clock,
            Tenures tenures,
            Planner planner,
            Peers peers,
            Members members,
            StoreProbe probe,
            LongSupplier maxTailBytes) {
        this.table = TableLog.open(root, binding, resources, clock, tenures);
        if (peers.self().isEmpty()) {
            table.head().serveNoClients();
        }
        this.planner = planner;
        this.activity = new Activity(resources.platform(), table.head());
        this.root = root;
        this.recovery = new Recovery(table);
        BackgroundJobs jobs = BackgroundJobs.of(table, planner, maxTailBytes);
        this.packer = jobs.packer();
        this.currentLeader = new CurrentLeader(table, inTerm -> new Leader(inTerm, planner, jobs, findings));
        StoreProof proof = new StoreProof(table.storage().store(), members.id());
        this.self = peers.self();
        HeirRehearsal rehearsal = new HeirRehearsal(
                resources.platform(),
                () -> new Committer(table, planner, jobs.checkpointer()),
                this::isHeirWorthWarming);
        this.router =
                new Router(table, peers, members, probe, proof, currentLeader, jobs.compactor(), rehearsal, recovery);
        this.feed = Feed.attach(table, proof, router::slotsAfter, () -> maxTailBytes.getAsLong() / 2);
        SequencerProof.attach(
                table,
                proof,
                (address, question, patience) -> peers.slotsAfter(address, table.name(), question.get(), patience),
                address -> peers.canCall(address) && peers.offersProofs(address));
        RollCall.attach(table, members, router::callRoll);
        RunKeeper keeper = new RunKeeper(table, planner, router, peers.self());
        this.earlySearch = new EarlyFileSearch(table);
        this.earlyLookup = new EarlyLookup(table, keeper, findings);
        this.maintenance = new TableMaintenance(
                root,
                table,
                currentLeader,
                router,
                feed,
                recovery,
                keeper,
                new IndexReporter(table, planner, router, keeper),
                peers,
                activity);
        this.leases = new WorkerLeases(table, router, recovery);
        this.verification = new SharedJob<>(
                resources.platform(),
                () -> IoClass.UPKEEP.call(
                        () -> IndexCheck.addTo(Verifier.verify(table, planner), table, planner.indexes())));
    }

    private boolean isHeirWorthWarming() {
        TableState state = table.head().peek();
        return Rehearsals.areWorthwhile()
                && router.isHeir(state)
                && state.files().liveFiles() >= Rehearsals.FEWEST_FILES
                && maintenance.isFilled();
    }

    String name() {
        return table.name();
    }

    TableLog log() {
        return table;
    }

    Recovery recovery() {
        return recovery;
    }

    Router router() {
        return router;
    }

    Packer packer() {
        return packer;
    }

    Feed feed() {
        return feed;
    }

    TableMaintenance maintenance() {
        return maintenance;
    }

    TableStatus status() {
        return maintenance.status(findings);
    }

    /** Whether every member keeps a share of its runs. */
    boolean isLarge() {
        return table.head().peek().files().runs().stream()
                .anyMatch(run -> run.ref().bytes() > LARGE_RUN_BYTES);
    }

    Activity activity() {
        return activity;
    }

    /** Whether it differs from what was last asked about, and so passed on. */
    boolean isNews(UpkeepNeed need) {
        return !need.equals(reported.getAndSet(need));
    }

    Commits commits(TableLog pinned) {
        return new Commits(
                pinned, planner, earlyLookup, earlySearch, router, recovery, new MisplacedFiles(root, pinned));
    }

    KeySets keySets() {
        return new KeySets(table.storage(), planner);
    }

    Merges merges(TableLog pinned) {
        return new Merges(pinned, planner, router, self, recovery, new MisplacedFiles(root, pinned));
    }

    /** About the heap that it holds now, outside the cache. */
    @SuppressWarnings("ReferenceEquality") // Comparing two schemas costs as much as measuring one.
    long retainedBytes() {
        TableState state = table.head().peek();
        if (state.identity() == null) {
            return FIXED_BYTES;
        }
        Measured known = measured;
        if (known == null || known.identity != state.identity()) {
            known = new Measured(state.identity(), DefinitionSize.of(state.definition()));
            measured = known;
        }
        Leader leader = currentLeader.current();
        return FIXED_BYTES
                + known.bytes
                + StateSize.ofChangingParts(state)
                + packer.census().retainedBytes()
                + (leader == null ? 0 : leader.merges().retainedBytes());
    }

    IndexReport indexes(TableState state) {
        return IndexProgress.of(state, table.storage(), planner.indexes());
    }

    VerifyReport verify() {
        return verification.run();
    }

    Optional<Lease> lease(Duration pause) {
        return leases.take(pause);
    }

    Store root() {
        return root;
    }
}
