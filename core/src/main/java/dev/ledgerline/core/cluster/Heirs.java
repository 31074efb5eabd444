package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a table to its heir, the first ready member in the table's order, when two members miss the sequencer or it wants
 * to go. Requests wait for that together, and leave the store to the heir. Where this fails, a {@link LoneTakeover} may
 * follow. Only timing depends on it. Thread-safe.
 */
final class Heirs {
    private static final Logger LOG = LoggerFactory.getLogger(Heirs.class);
    private static final Duration TRIES_APART = Duration.ofSeconds(1);

    /** An heir meets all the writes that have waited, and is slow to answer for a while. The next would fare no better. */
    private static final Duration HEIRS_GRACE = Duration.ofSeconds(5);

    /** The second member's silence may have begun a little later. */
    private static final double SECONDING_SUSPICION = 0.6;

    private static final int MOST_ASKED = 2;

    /**
     * A proposal that {@code heir} end the term of {@code sequencer}. The heir answers with its own term, and any other member
     * only that it agrees.
     *
     * @param isWilling whether the sequencer has asked for it
     */
    record Motion(Entry.Fence sequencer, String heir, boolean isWilling) {
        boolean asksOnlyOpinionOf(String member) {
            return !isWilling && !heir.equals(member);
        }
    }

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Peers peers;
    private final Members members;
    private final StoreProof proof;
    private final SequencerState state;
    private final TakeoverLog log;
    private final Failover.Line line;
    private final Lock moving;
    private volatile Entry.@Nullable Fence tried;
    private volatile long triedNanos;

    Heirs(
            TableLog table,
            Peers peers,
            Members members,
            StoreProof proof,
            SequencerState state,
            TakeoverLog log,
            Failover.Line line) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.members = members;
        this.proof = proof;
        this.state = state;
        this.log = log;
        this.line = line;
        this.moving = platform.newLock();
    }

    /** Replaces a sequencer that has fallen silent, or waits for a change that is under way. Returns whether its term has ended. */
    boolean outlast(Entry.Fence sequencer) {
        inTurn(() -> {
            if (isMissed(sequencer)) {
                try {
                    replace(sequencer);
                } finally {
                    tried = sequencer;
                    triedNanos = platform.nanoTime();
                }
            }
        });
        table.takeover().awaitInheritance();
        return !isInOffice(sequencer);
    }

    /** Has another member take the table while this one still serves it. Returns whether one has. */
    boolean handOver(Entry.Fence own) {
        List<String> others = of(own);
        String heir = firstToAnswer(others);
        if (heir != null) {
            Motion motion = new Motion(own, heir, true);
            inTurn(() -> {
                others.stream().filter(other -> !other.equals(heir)).forEach(other -> line.tell(other, motion));
                follow(motion);
            });
        }
        return !isInOffice(own);
    }

    /** The heir takes no turn here, since two members may each be asking the other. */
    long consider(Motion motion) {
        if (!motion.isWilling()) {
            requireMissed(peers, table.name(), motion);
        }
        if (motion.heir().equals(peers.self())) {
            return inherit(motion);
        } else if (motion.isWilling()) {
            inTurn(() -> follow(motion));
        }
        return Request.NOTHING;
    }

    private boolean isMissed(Entry.Fence sequencer) {
        Duration pause = sequencer.equals(tried) ? TRIES_APART : HEIRS_GRACE;
        return isInOffice(sequencer)
                && state.hasHeard(sequencer)
                && peers.suspicion(sequencer.address()) >= 1
                && (tried == null || platform.nanoTime() - triedNanos >= pause.toNanos());
    }

    static void requireMissed(Peers peers, String table, Motion motion) {
        String address = motion.sequencer().address();
        if (peers.suspicion(address) < SECONDING_SUSPICION && isHeard(peers.promptHealth(address, table))) {
            throw LedgerlineException.busy("The sequencer still answers this coordinator.");
        }
    }

    /** Whoever misses a sequencer that is merely stuck has not shown that it would do better. */
    private static boolean isHeard(Health health) {
        return health == Health.SOUND || health == Health.STUCK;
    }

    private boolean isInOffice(Entry.Fence sequencer) {
        return head.peek().isSequencedBy(sequencer.term());
    }

    private void replace(Entry.Fence silent) {
        List<String> heirs = of(silent);
        String second = firstToAnswer(heirs);
        if (second == null) {
            return;
        }
        LOG.info("Missing {}, the sequencer of {}. Asking {}.", silent.address(), table.name(), second);
        if (heirs.indexOf(second) < heirs.indexOf(peers.self())) {
            try {
                follow(new Motion(silent, second, false));
            } catch (PeerUnreachableException e) {
                LOG.debug("The heir of {} has failed: {}", table.name(), e.getMessage());
                goOnWithout(second, silent);
            }
        } else {
            Motion motion = new Motion(silent, peers.self(), false);
            line.call(second, motion);
            inherit(motion);
        }
    }

    /** The wait for the heir counts towards the patience with its term, if it has begun one. */
    private void goOnWithout(String heir, Entry.Fence silent) {
        state.missed(silent);
        head.passEndOf(silent);
        if (peers.suspicion(heir) >= 1) {
            state.leftUnanswered(heir);
        } else if (isInOffice(silent) && peers.suspicion(silent.address()) >= 1) {
            // The heir still answers, so the fault is in its store and not in this process's network.
            inherit(new Motion(silent, peers.self(), false));
        }
    }

    List<String> of(Entry.Fence sequencer) {
        return members.order(table.name()).stream()
                .sorted(Comparator.comparing(member -> !member.isReady()))
                .map(Member::address)
                .filter(address -> !address.equals(sequencer.address()))
                .toList();
    }

    private @Nullable String firstToAnswer(List<String> addresses) {
        return addresses.stream()
                .filter(address -> !address.equals(peers.self()) && peers.suspicion(address) < 1)
                .limit(MOST_ASKED)
                .filter(address -> peers.promptHealth(address, table.name()) == Health.SOUND)
                .findFirst()
                .orElse(null);
    }

    private long inherit(Motion motion) {
        Entry.Fence last = motion.sequencer();
        if (!motion.isWilling()) {
            // So that the roll call does not wait for it.
            state.leftUnanswered(last.address());
        }
        TableState known =
                head.peek().termOrdinal() < last.ordinal() || head.peek().slot() < 0 ? head.look() : head.peek();
        if (known.isSequencedBy(last.term())) {
            if (motion.isWilling() && known.hasTenure()) {
                table.takeover().accept(known, peers.self(), next -> line.askForFence(known, next));
            } else {
                table.takeover().inherit(known, peers.self());
            }
            log.note(known, motion.isWilling() ? "it handed the table over" : "two members miss it");
        }
        table.takeover().awaitInheritance();
        Entry.Fence next = head.peek().sequencer();
        if (next == null || next.ordinal() <= last.ordinal()) {
            throw LedgerlineException.busy("This coordinator could not take the table over.");
        }
        if (head.leads(head.peek())) {
            state.forgetLoss();
        } else if (!motion.isWilling()) {
            state.missed(last);
        }
        return next.term();
    }

    private void follow(Motion motion) {
        long term = line.call(motion.heir(), motion);
        SideBySide.run(platform, List.of(() -> proof.present(term), () -> head.passEndOf(motion.sequencer())));
    }

    private void inTurn(Runnable step) {
        LockWaits.await(moving, "replacing the sequencer");
        try {
            step.run();
        } catch (LedgerlineException | PeerUnreachableException e) {
            LOG.debug("{} did not pass to an heir: {}", table.name(), e.getMessage());
        } finally {
            moving.unlock();
        }
    }
}
