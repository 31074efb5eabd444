package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index leaves out what all its keys start with. Runs too small to be indexed give the right answers. */
class SharedPrefixTest {
    private static final TableDefinition TABLE = PlannerFixture.table(List.of(), "urn string", "sum decimal(38,0)");
    private static final int FILES = 3_000;
    private static final int UNINDEXED_FILES = 1_000;

    @ParameterizedTest
    @ValueSource(strings = {"urn:example:", "urn:example:payments:europe-west:ledger:"})
    void valuesInsideAndOutsideThePrefixFindTheSameFilesAsWithoutAnIndex(String prefix) {
        try (PlannerFixture indexed = new PlannerFixture(TABLE);
                PlannerFixture plain = new PlannerFixture(TABLE)) {
            for (String ofRun : List.of(prefix, prefix + "1", prefix.replace("urn", "uro"))) {
                List<String> files = files(ofRun, indexed.files.size());
                indexed.add(files.stream());
                for (int from = 0; from < FILES; from += UNINDEXED_FILES) {
                    plain.add(files.subList(from, from + UNINDEXED_FILES).stream());
                }
            }
            indexed.plan("urn = '" + prefix + "15' OR sum = 500");
            indexed.awaitIndexes();

            int throughIndex = 0;
            for (String sql : conditions(prefix)) {
                assertThat(indexed.plan(sql)).as(sql).isEqualTo(plain.plan(sql));
                throughIndex += indexed.explain(sql).terms().stream().anyMatch(term -> term.indexesUsed() > 0) ? 1 : 0;
            }
            assertThat(throughIndex).isGreaterThan(conditions(prefix).size() / 2);
        }
    }

    /** The first file's bounds are the prefix itself, and a few files lack one bound or both. */
    private static List<String> files(String prefix, int run) {
        Random random = new Random(run);
        return IntStream.range(0, FILES)
                .mapToObj(file -> {
                    int low = 1_000 + random.nextInt(8_000);
                    int high = low + random.nextInt(20);
                    String bounds = "{\"urn\":\"%s\",\"sum\":%d}";
                    String lows =
                            random.nextInt(100) == 0 ? "{}" : bounds.formatted(prefix + (file == 0 ? "" : low), low);
                    String highs =
                            random.nextInt(100) == 0 ? "{}" : bounds.formatted(prefix + (file == 0 ? "" : high), high);
                    return "{\"add\":{\"path\":\"%d/%d\",\"size\":1,\"stats\":{\"minValues\":%s,\"maxValues\":%s}}}\n"
                            .formatted(run, file, lows, highs);
                })
                .toList();
    }

    private static List<String> conditions(String prefix) {
        List<String> texts = Stream.of(
                        "", "urn", "urn:f", "z", prefix, prefix + "1", prefix + "1500", prefix + "15000", prefix + "z")
                .map(text -> "'" + text + "'")
                .toList();
        List<String> conditions = new ArrayList<>(List.of("urn LIKE '" + prefix + "15%'", "urn LIKE 'urn%'"));
        addComparisons("urn", texts, conditions);
        addComparisons("sum", List.of("-1e30", "-1", "0", "1500", "1500.5", "70000", "1e30"), conditions);
        return conditions;
    }

    private static void addComparisons(String column, List<String> values, List<String> conditions) {
        conditions.add(column + " IN (" + String.join(",", values) + ")");
        for (String value : values) {
            Stream.of("=", "<", "<=", ">", ">=", "<>").forEach(test -> conditions.add(column + test + value));
        }
    }
}
