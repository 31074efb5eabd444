package dev.ledgerline.core.sequence;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.Proving;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.proof.TermProof;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has a table's sequencer make a follower's {@link TermProof}, so that one series of requests serves the whole cluster.
 * They begin after the question has arrived there, and so after the read has here. They are about the sequencer's last
 * slot, so any later one that the read meets was confirmed later still. Thread-safe.
 */
public final class SequencerProof {
    /** No answer about slots is this short. */
    private static final byte[] HOLDS = {1};

    /** No proof, but the sequencer gives no word from now on that is older than the follower's slot. */
    private static final byte[] NOTED = {2};

    /** Longer than nearly any proof on a distant store. */
    private static final Duration PATIENCE = Duration.ofMillis(150);

    /** After a proof that did not come, reads of that term go straight to the store for this long. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final TableLog table;
    private final Platform platform;
    private final IoScheduler io;
    private final StoreProof storeProof;
    private final Feed.Line line;
    private final Predicate<String> isOffered;
    private final SharedRead<Claim> calls;
    private volatile @Nullable Miss lastMiss;

    private record Miss(long term, long nanos) {}

    private SequencerProof(TableLog table, StoreProof storeProof, Feed.Line line, Predicate<String> isOffered) {
        this.table = table;
        this.platform = table.storage().platform();
        this.io = table.storage().resources().io();
        this.storeProof = storeProof;
        this.line = line;
        this.isOffered = isOffered;
        this.calls = io.share(this::ask, Claim::covers);
    }

    /** Has the table's reads ask a sequencer for whose address {@code isOffered} says that it takes such questions. */
    public static void attach(TableLog table, StoreProof storeProof, Feed.Line line, Predicate<String> isOffered) {
        SequencerProof proof = new SequencerProof(table, storeProof, line, isOffered);
        table.head().askForProofsWith(proof::begin, proof::tell);
    }

    /** For a follower that is known to be on this store. Its slot is sure to be in the log, though maybe still in flight. */
    static byte[] answer(Head head, Sequencer sequencer, Feed.Question question) {
        if (sequencer.hasSent(question.after()) && question.after() > head.lastSlot()) {
            head.noteServed(question.after());
            return NOTED.clone();
        }
        long confirmed = head.lastSlot();
        TableState newest = head.peek();
        Entry.Fence term = newest.sequencer();
        boolean holds = term != null
                && term.term() == question.term()
                && newest.slot() >= Math.max(confirmed, question.after())
                && sequencer
                        .beginProof(new Claim(term, LogCheck.lastOf(newest)), question.takesWitnesses())
                        .await();
        return holds ? HOLDS.clone() : new byte[0];
    }

    /** Null if this process must ask the store itself. */
    private @Nullable Proving begin(Claim claim) {
        Miss miss = lastMiss;
        boolean isPaused =
                miss != null && miss.term == claim.term().term() && platform.nanoTime() - miss.nanos < PAUSE.toNanos();
        boolean mayAsk = isOffered.test(claim.term().address())
                && !isPaused
                && !table.log().binding().hasEnded();
        return mayAsk ? new Proving(io.newWait(SharedRead.Haste.RELAYED).require(calls, claim)) : null;
    }

    private boolean ask(Claim claim) {
        boolean holds = Arrays.equals(answerTo(claim), HOLDS);
        if (!holds) {
            lastMiss = new Miss(claim.term().term(), platform.nanoTime());
        }
        return holds;
    }

    /** Whether the sequencer has heard that this process is about to serve that slot. */
    private boolean tell(Claim claim) {
        try {
            if (!isOffered.test(claim.term().address())) {
                return false;
            }
            byte[] answer = answerTo(claim);
            return Arrays.equals(answer, NOTED) || Arrays.equals(answer, HOLDS);
        } catch (StoreException e) {
            return false;
        }
    }

    private byte[] answerTo(Claim claim) {
        long term = claim.term().term();
        return line.ask(
                claim.term().address(),
                () -> new Feed.Question(
                        term,
                        claim.slot().number(),
                        storeProof.present(term),
                        true,
                        table.head().liveness().takesWitnesses()),
                PATIENCE);
    }
}
