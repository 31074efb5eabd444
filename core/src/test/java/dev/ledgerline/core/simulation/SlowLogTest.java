package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.simulation.SlowLogLoad.Pace;
import dev.ledgerline.core.simulation.SlowLogLoad.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Followers do not make a slow store slower. */
@Timeout(600)
class SlowLogTest {
    @ParameterizedTest(name = "a read takes {0} ms, a write {1}, and a core {2}")
    @CsvSource({"300, 2000, 8, 3", "25, 2000, 2, 12"})
    void aSlowLogIsFollowedWithFewListingsAndServedThroughout(int read, int write, int work, long listingsOfLog) {
        Result result = SlowLogLoad.run(new Pace(read, write, work));

        assertThat(result.listingsOfLog()).as("%s", result).isLessThan(listingsOfLog * SlowLogLoad.FOLLOWERS);
        assertThat(result.refused()).as("%s", result).isLessThan(10);
        assertThat(result.newTerms()).as("%s", result).isZero();
        assertThat(result.readP99()).as("%s", result).isLessThan(2L * write);
        assertThat(result.commitP99After()).as("%s", result).isLessThan(250);
    }

    @Test
    @KnownBug(value = "commits-backed-up-at-600m-files", failsWith = "requests refused")
    void soIsOneWhoseEveryRequestTakesOverTwoSeconds() {
        Result result = SlowLogLoad.run(new Pace(2500, 2500, 4));

        assertThat(result.refused()).as("requests refused in %s", result).isLessThan(10);
    }
}
