package dev.ledgerline.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.ManualClock;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
    private final Connections connections = new Connections(new ManualClock(1), 48);

    private int takeAll(String table, IoClass ioClass) {
        int taken = 0;
        while (connections.tryTake(table, ioClass) != null) {
            taken++;
        }
        return taken;
    }

    @Test
    void aLargeJobLeavesConnectionsToOtherTablesAndToItsOwnTablesUpkeep() {
        assertThat(takeAll("large", IoClass.BULK)).isEqualTo(18);

        assertThat(takeAll("small", IoClass.BULK)).isEqualTo(2);
        assertThat(takeAll("large", IoClass.UPKEEP)).isEqualTo(2);
    }

    @Test
    void manyTablesTogetherLeaveConnectionsToRequests() {
        for (int table = 0; table < 100; table++) {
            takeAll("table-" + table, IoClass.BULK);
        }

        assertThat(takeAll("read", IoClass.FOREGROUND)).isEqualTo(12);
    }
}
