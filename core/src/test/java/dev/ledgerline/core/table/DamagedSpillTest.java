package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedSpillTest {
    @Test
    void aDamagedSpillIsBlamedOnTheLocalDirectory() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION);
                Spill spill = fixture.ledger().resources().disk().newSortSpill()) {
            Runs runs = new Runs(spill, fixture.ledger().resources());
            RowBatch rows = new RowBatch();
            rows.addEntry("a", 1, 0);
            RunRef run;
            try (RunWriter writer = runs.writer(0, 0, Use.COMMIT)) {
                writer.append(rows, new int[] {0}, 0, 1);
                run = writer.finish();
            }
            for (String name : spill.list("", "", 10)) {
                byte[] zeros = new byte[(int) spill.size(name)];
                spill.delete(List.of(name));
                spill.create(name, ByteBuffer.wrap(zeros));
            }
            fixture.ledger().resources().cache().clear();

            assertThatThrownBy(() -> runs.open(run).entries().advance())
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("--local-dir")
                    .hasMessageNotContaining("recover");
        }
    }
}
