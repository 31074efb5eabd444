package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.replay.RootName;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.state.TableState;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifyTest {
    /** More than a replay could hold without folding. */
    private static final int LONG_LOG = 4000;
    /** Enough for several legs. */
    private static final int COMMITS = 1500;

    @Test
    void verifyingALongLogWritesNothingToTheStore() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.commitRandom(LONG_LOG);
            fixture.settle();
            List<String> before = fixture.objects("");

            assertThat(fixture.table().verify().problems()).isEmpty();

            assertThat(fixture.objects("")).isEqualTo(before);
        }
    }

    @Test
    void aRootThatIsIntactButWrongIsFound() {
        try (TableFixture fixture = new TableFixture(2, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            TableLog log = fixture.table().log();
            RootName newest = log.roots().newestFirst().findFirst().orElseThrow();
            TableState root = log.roots().read(newest);
            Snapshot fewer = new Snapshot(
                    root.files().runs().subList(0, root.files().runs().size() - 1));
            log.roots().delete(List.of(newest));
            log.roots().write(root.withLayout(root.layout().withFiles(fewer)));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains("at version " + COMMITS, "not all the same");
        }
    }

    @Test
    void lostRunsThatTheLogCanReplaceAreNoProblem() {
        try (TableFixture fixture = new TableFixture(3, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            List<String> earlier = fixture.objects("runs/");
            fixture.table().checkpoint(true);
            fixture.store.delete(earlier);
            fixture.restart();

            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aLostSlotIsNamed() {
        try (TableFixture fixture = new TableFixture(4, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            String slot = Log.nameOf(1200);
            fixture.store.delete(fixture.objects(slot));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains(slot);
        }
    }
}
