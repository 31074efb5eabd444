package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.write.commit.Committer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an heir draft some of the commits that it passes on, and throw the drafts away. A sequencer's code is then compiled
 * before it meets the backlog of a takeover. Only speed depends on it. Thread-safe.
 */
public final class HeirRehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(HeirRehearsal.class);

    /** The JVM's optimizing compiler takes a method after 5,000 calls. */
    private static final int DRAFTS = 6000;

    /** Among many coordinators an heir sees few commits. */
    private static final int DRAFTS_PER_COMMIT = 8;

    private final Platform platform;
    private final Supplier<Committer> committer;
    private final BooleanSupplier isWorthwhile;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private final AtomicInteger drafts = new AtomicInteger();

    /** @param isWorthwhile whether this process is the heir of a large table, and has its runs at hand. Must not block */
    public HeirRehearsal(Platform platform, Supplier<Committer> committer, BooleanSupplier isWorthwhile) {
        this.platform = platform;
        this.committer = committer;
        this.isWorthwhile = isWorthwhile;
    }

    /**
     * Does not wait. Any follower receives its first commit, since that takes as long as a thousand others.
     *
     * @param receive does with a commit's message what a sequencer does before it prepares it
     */
    void offer(Supplier<Request.Commit> receive) {
        int done = drafts.get();
        if (done < DRAFTS && (done == 0 || isWorthwhile.getAsBoolean()) && isBusy.compareAndSet(false, true)) {
            platform.start(() -> {
                try {
                    rehearse(receive);
                } catch (LedgerlineException e) {
                    LOG.debug("A rehearsal has ended early: {}", e.detail());
                } finally {
                    drafts.addAndGet(DRAFTS_PER_COMMIT);
                    isBusy.set(false);
                }
            });
        }
    }

    private void rehearse(Supplier<Request.Commit> receive) {
        if (drafts.get() == 0) {
            var unused = receive.get();
            return;
        }
        Committer own = committer.get();
        // It is refused, or has landed meanwhile, if it makes no slot.
        boolean makesSlot = true;
        for (int draft = 0; draft < DRAFTS_PER_COMMIT && makesSlot; draft++) {
            Request.Commit commit = receive.get();
            makesSlot = own.rehearse(commit.commit(), commit.findings());
        }
    }
}
