package dev.ledgerline.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.backup.Meter;
import dev.ledgerline.core.backup.Recover;
import dev.ledgerline.core.backup.Recoveries;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Ledger;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A copy of a store of any format can be recovered. */
class AdoptedTablesTest {
    @ParameterizedTest
    @MethodSource("dev.ledgerline.core.format.StoredTablesTest#tables")
    void itsNewestVersionComesBackWithItsStatisticsAndTheCopyIsUnchanged(MemoryStore copy) {
        List<String> before = copy.names();
        MemoryStore store = new MemoryStore();
        long version;
        try (TestResources resources = TestResources.create(96 << 20, 1 << 30, new ManualClock(5), Cores.inline());
                Ledger ledger = Ledger.embedded(store, resources.resources())) {
            Recoveries recoveries = new Recoveries(ledger, "t");
            Copier copier = new Copier(
                    location -> store.under(location.substring("memory/".length())),
                    resources.resources(),
                    ContentCheck.NONE,
                    Meter.NONE);
            version = new Recover(copier, new Recover.Options(null, false, true))
                    .run(copy, "t", recoveries::begin, recoveries::publish)
                    .table()
                    .version();
        }

        assertThat(copy.names()).isEqualTo(before);
        try (SampleTable sample = SampleTable.open(store)) {
            assertThat(sample.plan(version, "TRUE")).isEqualTo(StoredTablesTest.linesAt(SampleHistory.NEWEST));
            assertThat(sample.table().verify().problems()).isEmpty();
        }
    }
}
