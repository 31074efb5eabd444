package dev.ledgerline.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JourneysTest {
    @ParameterizedTest
    @CsvSource({"ASCENDING, 3000", "RANDOM, 3000", "ASCENDING, 10"})
    void theFilesOfAnIdAreThoseThatListIt(Ids ids, long files) {
        Shipments table = table(files, ids);
        long end = table.spec().rows() + 500;
        Map<Long, List<Long>> listing = new HashMap<>();
        FileEntry entry = new FileEntry(table);
        for (long position = 0; position < end; position++) {
            entry.moveTo(position);
            for (int index = 0; index < entry.idCount(); index++) {
                listing.computeIfAbsent(entry.id(index), id -> new ArrayList<>())
                        .add(position);
            }
        }

        listing.forEach(
                (id, positions) -> assertThat(table.journeys().holding(id).filter(position -> position < end))
                        .isEqualTo(positions));
    }

    @Test
    void aShipmentIsInThirtyLiveFilesOverFiveDaysAndAFileHoldsAHundred() {
        Shipments table = table(60_000_000, Ids.RANDOM);
        Journeys journeys = table.journeys();

        long live = LongStream.range(0, 1_000)
                .flatMap(rank -> journeys.holding(journeys.id(rank * 1_001)))
                .filter(position -> !table.isDeadRow(position))
                .count();
        var times = journeys.holding(journeys.id(77))
                .map(table.arrivals()::arrivalMillis)
                .summaryStatistics();

        assertThat(live).isBetween(29_000L, 31_000L);
        assertThat((double) (times.getMax() - times.getMin()) / Arrivals.DAY_MILLIS)
                .isBetween(4.7, 5.0);
        assertThat(new FileEntry(table).moveTo(12_345_678).idCount()).isEqualTo(100);
    }

    private static Shipments table(long files, Ids ids) {
        long removed = TableSpec.usualRemoved(files);
        return new Shipments(new TableSpec(files, removed, removed, Layout.DATED, 5, 7, 1 << 20).withIds(ids));
    }
}
