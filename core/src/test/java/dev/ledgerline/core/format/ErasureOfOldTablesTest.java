package dev.ledgerline.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.Sender;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Merges;
import dev.ledgerline.core.upkeep.erasure.Erasure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In formats 1 and 2 a fence has an ordinary slot's name, and stays. */
class ErasureOfOldTablesTest {
    @ParameterizedTest
    @MethodSource("dev.ledgerline.core.format.StoredTablesTest#tables")
    void anErasureEndsAndKeepsTheLiveFiles(MemoryStore store) {
        List<String> files;
        try (SampleTable sample = SampleTable.open(store)) {
            files = sample.plan(SampleHistory.NEWEST, "TRUE");
            Merges merges = sample.table().merges();
            merges.abandon(merges.list().get(0).id());
            Erasure erasure = sample.table().erasure(sample.ledger.caches(), Duration.ofSeconds(5), Sender.UNKNOWN);
            erasure.prepare();
            erasure.giveUpEarlier();

            erasure.complete(null);
        }

        try (SampleTable sample = SampleTable.open(store)) {
            long newest = sample.table().describe(At.newest()).version();
            assertThat(sample.plan(newest, "TRUE")).isEqualTo(files);
            assertThat(sample.table().verify().problems()).isEmpty();
        }
    }
}
