package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sequencer's side of vacuum. Each step may be asked for twice. Thread-safe. */
public final class Claims {
    private final TableLog table;

    public Claims(TableLog table) {
        this.table = table;
    }

    /**
     * Exchanges expired removal records for a claim on the dead paths among them, or spent claims for one that holds
     * their paths and more.
     *
     * @throws LedgerlineException {@code conflict} if one of the paths has been added or removed again, or the records
     *     have changed
     */
    public void claim(List<RunId> consumed, @Nullable RunRef dead) {
        table.sequencer().submit(new NewClaim(consumed, dead));
    }

    /** Puts a tombstone in the place of those of {@code replaced} that are left. */
    public void addTombstone(List<RunId> replaced, Claim tombstone) {
        table.sequencer().submit(draft -> withTombstone(draft, replaced, tombstone));
    }

    /** Drops tombstones. {@code paths} covers all of theirs. */
    public void forget(List<RunId> tombstones, ForgottenPaths paths) {
        table.sequencer()
                .submit(draft -> draft.layout().claims().stream()
                                .anyMatch(one -> tombstones.contains(one.ref().id()))
                        ? List.of(new Entry.TombstonesForgotten(tombstones, paths))
                        : List.of());
    }

    /** The time by which a claim's records must have expired. */
    public long nowMillis() {
        return table.clock().earliestMillis();
    }

    private List<Entry> withTombstone(TableState draft, List<RunId> replaced, Claim tombstone) {
        List<Claim> claims =
                new ArrayList<>(draft.requireTable(table.name()).layout().claims());
        if (claims.contains(tombstone)) {
            return List.of();
        }
        long bornSlot = tombstone.ref().id().bornSlot();
        TableLog.requireFresh(draft, bornSlot);
        if (!tombstone.isConcealed()
                && claims.stream()
                        .anyMatch(claim -> claim.concealedSlot() != null && claim.concealedSlot() > bornSlot)) {
            throw LedgerlineException.conflict("An erasure has overtaken the vacuum. Run it again.", draft.version());
        }
        claims.removeIf(claim -> replaced.contains(claim.ref().id()));
        claims.add(tombstone);
        return List.of(new Entry.Claimed(List.of(), claims, 0));
    }

    /** Lets the caller finish another vacuum's claim. Returns false if that one has finished it. */
    public boolean share(RunId id) {
        AtomicBoolean shared = new AtomicBoolean();
        change(id, claim -> {
            shared.set(claim.isUnfinished());
            return shared.get() ? new Claim(claim.ref(), Claim.Status.SHARED) : claim;
        });
        return shared.get();
    }

    /** Notes that the claim's files are gone. */
    public void finish(RunId id) {
        change(id, claim -> claim.status() == Claim.Status.OWNED ? null : new Claim(claim.ref(), Claim.Status.SPENT));
    }

    private void change(RunId id, Function<Claim, @Nullable Claim> next) {
        table.sequencer().submit(draft -> {
            List<Claim> claims = draft.layout().claims().stream()
                    .flatMap(claim -> Stream.ofNullable(claim.ref().id().equals(id) ? next.apply(claim) : claim))
                    .toList();
            return claims.equals(draft.layout().claims())
                    ? List.of()
                    : List.of(new Entry.Claimed(List.of(), claims, 0));
        });
    }

    private final class NewClaim implements Proposal {
        private final List<RunId> consumed;
        private final @Nullable RunRef dead;
        private final PathSet paths;
        private final long startMillis = nowMillis();

        NewClaim(List<RunId> consumed, @Nullable RunRef dead) {
            this.consumed = consumed;
            this.dead = dead;
            this.paths = PathSet.of(table.storage(), Stream.ofNullable(dead).toList());
        }

        @Override
        public void prepare(TableState recent) {
            if (dead != null && TableLog.isFresh(recent, dead.id().bornSlot())) {
                isInUse(recent);
            }
        }

        @Override
        public boolean isPreparedFor(TableState draft) {
            return paths.probesLeft(draft.files()) <= QUICK_PROBES;
        }

        @Override
        public List<Entry> decide(TableState draft) {
            Layout layout = draft.requireTable(table.name()).layout();
            if (layout.claims().stream().anyMatch(claim -> claim.ref().equals(dead))) {
                return List.of();
            }
            List<Claim> claims = new ArrayList<>(layout.claims());
            if (dead != null) {
                TableLog.requireFresh(draft, dead.id().bornSlot());
                claims.removeIf(claim -> claim.status() == Claim.Status.SPENT
                        && consumed.contains(claim.ref().id()));
            }
            List<DatedRun> records = layout.removals().stream()
                    .filter(run -> consumed.contains(run.id()))
                    .toList();
            int found = records.size() + layout.claims().size() - claims.size();
            long oldestVersion =
                    records.stream().mapToLong(DatedRun::newestVersion).max().orElse(0);
            if (found < consumed.size() || !mayGo(records, oldestVersion, draft) || isInUse(draft)) {
                throw LedgerlineException.conflict(
                        "The table changed under the vacuum. Run it again.", draft.version());
            }
            if (dead != null) {
                claims.add(new Claim(dead, Claim.Status.OWNED));
            }
            return List.of(new Entry.Claimed(DatedRun.ids(records), claims, oldestVersion));
        }

        /** Whether neither retention, a merge nor a pin needs the versions before {@code oldestVersion}. */
        private boolean mayGo(List<DatedRun> records, long oldestVersion, TableState draft) {
            Duration retention = draft.definition().retention();
            return records.stream()
                            .allMatch(run -> run.hasExpired(retention, startMillis)
                                    || draft.upkeep().hasErased(run))
                    && draft.oldestHeldVersion() >= oldestVersion;
        }

        private boolean isInUse(TableState state) {
            List<DatedRun> others = state.layout().removals().stream()
                    .filter(run -> !consumed.contains(run.id()))
                    .toList();
            return !paths.liveRowsIn(state.files()).isEmpty() || paths.meets(DatedRun.refs(others));
        }
    }
}
