package dev.ledgerline.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Merges;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator of format 1 committed the merge of the key "committed" as version 2, and left that of "open" ready to commit. */
class FormerMergesTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/keyed-merges-in-format-1.zip");
    private static final MergeRequest REQUEST = MergeRequest.of(null, 1);

    private final ManualClock clock = ManualClock.standingStill(1);
    private final TestResources resources = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline());
    private final Ledger ledger = Ledger.embedded(SampleTable.unzip(ARCHIVE), resources.resources());
    private Merges merges;

    @BeforeEach
    void upgradeAnHourLater() {
        Instant stopped = ledger.table("t").reading(At.newest(), view -> view.time());
        clock.setWrongBy(Duration.between(Instant.ofEpochMilli(clock.nowMillis()), stopped.plusSeconds(3600)));
        merges = ledger.table("t").merges();
    }

    @AfterEach
    void close() {
        ledger.close();
        resources.close();
    }

    @Test
    void aMergeThatWasCommittedBeforeTheUpgradeDoesNotOpenAgain() {
        MergeInfo repeat = merges.open(REQUEST, "committed");

        assertThat(repeat.version()).isEqualTo(2);
        assertThat(merges.commit(repeat.id())).isEqualTo(2);
        assertThat(merges.list()).hasSize(1);
    }

    @Test
    void norDoesOneThatWasOpenThenAndIsCommittedAfterwards() {
        String id = merges.open(REQUEST, "open").id();
        assertThat(merges.commit(id)).isEqualTo(3);

        assertThat(merges.open(REQUEST, "open").id()).isEqualTo(id);
        assertThat(merges.list()).isEmpty();
    }

    @Test
    void anotherKeyOrRequestOpensAnotherMerge() {
        merges.open(REQUEST, "new");
        merges.open(MergeRequest.of(null, 2), "committed");

        assertThat(merges.list()).hasSize(3);
    }
}
