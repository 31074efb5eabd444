package dev.ledgerline.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.codec.LongVector;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs of format 1 do not mark contradictory statistics. The archive has 70,000 sound files in a run of two parts, and
 * four unsound ones in each part and in an inline commit.
 */
class UnmarkedRunsTest {
    private static final int NEWEST = 2;

    @Test
    void contradictionsHideNoFileBeforeOrAfterTheRunsAreRewritten() {
        try (SampleTable sample =
                SampleTable.open(SampleTable.unzip(Path.of("src/test/resources/contradictions-in-format-1.zip")))) {
            assertNothingIsHidden(sample);
            sample.table().checkpoint(true);
            assertNothingIsHidden(sample);
            assertThat(sample.table().verify().problems()).isEmpty();
        }
    }

    private static void assertNothingIsHidden(SampleTable sample) {
        assertThat(sample.plan(NEWEST, "x = 5"))
                .hasSize(9)
                .allMatch(line -> line.matches(".*-(inverted|bounded-nulls|empty)\".*"))
                .filteredOn(
                        line -> line.contains("\"minValues\":{\"x\":9,") && line.contains("\"maxValues\":{\"x\":1,"))
                .hasSize(3);
        assertThat(sample.plan(NEWEST, "w = 5")).hasSize(6).allMatch(line -> line.matches(".*-(nan|empty)\".*"));
        assertThat(sample.plan(NEWEST, "x IS NULL AND x IS NOT NULL")).hasSize(6);
        long uncounted = sample.table().reading(At.newest(), view -> uncountedFiles(view.files()));
        assertThat(uncounted).isEqualTo(6);
    }

    private static long uncountedFiles(List<MaskedRun> runs) {
        LongVector counts = new LongVector();
        long missing = 0;
        for (MaskedRun run : runs) {
            for (int number = 0; number < run.run().partCount(); number++) {
                Part part = run.run().part(number);
                for (int block = 0; block < part.blockCount(); block++) {
                    new BlockReader().readRecordCounts(part, block, 0, part.blockRows(block), counts);
                    for (int row = 0; row < counts.size(); row++) {
                        missing += counts.isPresent(row) ? 0 : 1;
                    }
                }
            }
        }
        return missing;
    }
}
