package dev.ledgerline.core.upkeep.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.AdoptedColumn;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdoptionPolicyTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private final List<String> ids = IntStream.range(0, AdoptionPolicy.MOST_ADOPTED)
            .mapToObj(i -> "c" + i)
            .toList();
    private final List<AdoptedColumn> full = AdoptionPolicy.next(List.of(), List.of(), ids, 0);

    @Test
    void aUseIsLoggedOnlyOnceAnHour() {
        assertThat(AdoptionPolicy.next(full, ids, List.of(), HOUR - 1)).isEqualTo(full);
        assertThat(AdoptionPolicy.next(full, ids, List.of(), HOUR)).allMatch(column -> column.usedMillis() == HOUR);
    }

    @Test
    void oneColumnTooManyReplacesOnlyAnIdleOne() {
        assertThat(AdoptionPolicy.next(full, ids, List.of("new"), 5 * HOUR))
                .extracting(AdoptedColumn::id)
                .isEqualTo(ids);
        assertThat(AdoptionPolicy.next(full, ids.subList(1, ids.size()), List.of("new"), 5 * HOUR))
                .extracting(AdoptedColumn::id)
                .hasSameSizeAs(ids)
                .contains("new")
                .doesNotContain("c0");
    }
}
