package dev.ledgerline.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Witness;
import dev.ledgerline.server.Served;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower asks a real coordinator for proofs. */
class ProofRouteTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @AutoClose
    private final HttpPeers peers = new HttpPeers("http://self", null, null, 4);

    @Test
    void aSequencerOffersProofsAndGivesThemUntilItsTermIsRevoked(@TempDir Path folder) throws IOException {
        try (Served served = new Served(folder)) {
            served.commit(served.create("t"), Served.adds(0, 1));
            Store root = Stores.open(folder.resolve("store").toString());
            Store log = Catalog.placementOf(root, "t").logFolder(root);
            Slot first = Envelope.SLOT.read(log, SlotName.ofFence(0).objectName(), Slot.class);
            long term = first.term();
            long caller = new StoreProof(log, 7).present(term);
            Feed.Question forProof = new Feed.Question(term, 1, caller, true);
            assertThat(peers.offersProofs(served.url())).isFalse();

            assertThat(peers.slotsAfter(served.url(), "t", new Feed.Question(term, 1, caller), PATIENCE))
                    .isNotEmpty();
            assertThat(peers.offersProofs(served.url())).isTrue();

            // More than there are places for at once.
            for (int i = 0; i < 10; i++) {
                Served.await(
                        "it gives a proof", () -> peers.slotsAfter(served.url(), "t", forProof, PATIENCE).length == 1);
            }
            try (Resources other = Resources.temporary(64 << 20, 1 << 20)) {
                new Tenures(root, other)
                        .get(((Entry.Fence) first.entries().get(0)).tenure())
                        .revoke(term);
            }
            assertThat(peers.slotsAfter(served.url(), "t", forProof, PATIENCE)).isEmpty();
        }
    }

    @Test
    void aWitnessVouchesOnceItHasLookedAndNoMoreOnceItIsReleased(@TempDir Path folder) throws IOException {
        try (Served served = new Served(folder);
                Resources other = Resources.temporary(64 << 20, 1 << 20)) {
            Store root = Stores.open(folder.resolve("store").toString());
            String roster = Catalog.FOLDER + "_coordinators/";
            Served.await("it is listed", () -> !root.list(roster, "", 1).isEmpty());
            long id = HexFormat.fromHexDigitsToLong(
                    root.list(roster, "", 1).get(0), roster.length(), roster.length() + 16);
            Function<Witness.Question, Optional<Boolean>> vouches =
                    question -> peers.askWitness(served.url(), question).join().map(Witness.Answer::vouches);
            Witness.Question forTerm = new Witness.Question(id, -5, -6, false);

            Served.await("it vouches", () -> vouches.apply(forTerm).orElse(false));
            assertThat(vouches.apply(new Witness.Question(id + 1, -5, -6, false)))
                    .isEmpty();
            new Tenures(root, other).get(-5).revoke(-6);
            assertThat(vouches.apply(new Witness.Question(id, -5, 0, true))).isPresent();

            assertThat(vouches.apply(forTerm)).contains(false);
        }
    }
}
