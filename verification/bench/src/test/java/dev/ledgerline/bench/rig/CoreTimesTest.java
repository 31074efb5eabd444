package dev.ledgerline.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreTimesTest {
    @Test
    void onlyTheChosenCoresCountAndOnlySinceTheEarlierReading() {
        CpuSet cores = new CpuSet(List.of(1, 10));
        CoreTimes earlier =
                CoreTimes.of(cores, List.of("cpu1 100 0 100 100 0 0 0 0 0 0", "cpu10 0 0 0 100 0 0 0 0 0 0"));
        CoreTimes later = CoreTimes.of(
                cores,
                List.of(
                        "cpu  9000 0 9000 9000 0 0 0 0 0 0",
                        "cpu0 5000 0 5000 5000 0 0 0 0 0 0",
                        "cpu1 150 10 120 110 4 1 3 2 0 0",
                        "cpu10 20 0 0 180 0 0 0 0 0 0",
                        "intr 1 2"));

        assertThat(later.percentSince(earlier)).containsExactly(40, 10, 2, 2, 1, 45);
    }
}
