package dev.ledgerline.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.server.Served;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower asks a real coordinator for proofs. */
class ProofRouteTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @AutoClose
    private final HttpPeers peers = new HttpPeers("http://self", null, null, 4);

    @Test
    void aSequencerOffersProofsAndGivesThemWhileItsMarkerExists(@TempDir Path folder) throws IOException {
        try (Served served = new Served(folder)) {
            served.commit(served.create("t"), Served.adds(0, 1));
            Path marker = markerIn(folder.resolve("store"));
            long term = HexFormat.fromHexDigitsToLong(marker.getFileName().toString());
            String log = marker.getParent().getParent().toString();
            long caller = new StoreProof(Stores.open(log), 7).present(term);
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
            Files.delete(marker);
            assertThat(peers.slotsAfter(served.url(), "t", forProof, PATIENCE)).isEmpty();
        }
    }

    private static Path markerIn(Path store) throws IOException {
        try (Stream<Path> markers = Files.find(
                store, Integer.MAX_VALUE, (path, attributes) -> path.toString().matches(".*/terms/[0-9a-f]{16}"))) {
            return markers.findFirst().orElseThrow();
        }
    }
}
