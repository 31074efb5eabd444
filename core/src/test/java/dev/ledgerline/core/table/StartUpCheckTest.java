package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.CorruptException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StartUpCheckTest {
    @Test
    void damageDeepInACheckpointOfTensOfMegabytesIsAvoidedBeforeAPlanBegins() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            Map<String, Long> files = new HashMap<>();
            byte[] noise = new byte[300];
            while (files.size() < 70_000) {
                fixture.random.nextBytes(noise);
                files.put(HexFormat.of().formatHex(noise), 1L);
            }
            fixture.commit(new Model.Edit(files, Set.of()));
            fixture.table().checkpoint(true);
            List<String> objects =
                    fixture.table().log().current().files().refs().get(0).objectNames();
            String lastPart = TableFixture.logFolder(fixture.store) + objects.get(objects.size() - 1);
            fixture.store.flipBit(lastPart, (int) fixture.store.size(lastPart) / 2);
            fixture.restart();

            // Outside Table.reading nothing is tried again, as in a reply that has begun to stream.
            View view = fixture.table().read(At.newest());

            assertThat(TableFixture.plan(fixture.ledger(), view, Condition.ALL, KeyRange.ALL))
                    .isEqualTo(files);
        }
    }

    @Test
    void aDamagedTableHidesNoOther() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.ledger().create("u", TableFixture.DEFINITION);
            fixture.commitRandom(3);
            fixture.store.delete(fixture.objects(TableFixture.firstTermSlot(2)));
            fixture.restart();

            assertThat(fixture.ledger().tables()).containsExactly(TableFixture.NAME, "u");
            assertThatThrownBy(() -> fixture.table().describe(At.newest())).isInstanceOf(CorruptException.class);
        }
    }
}
