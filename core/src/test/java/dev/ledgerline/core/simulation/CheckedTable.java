package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.table.TableStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A table on a {@link Bench} whose commits each add one path. Every answer is held against all earlier ones. */
final class CheckedTable {
    final String name;

    /** The version that each path was acknowledged in. */
    private final Map<String, Long> acknowledged = new HashMap<>();

    private final Map<Bench.Node, Set<String>> lastServed = new HashMap<>();
    private long newestAnswered;
    private int files;
    private boolean isGivenUp;

    private record Plan(long version, Set<String> paths) {}

    CheckedTable(String name) {
        this.name = name;
    }

    /** For a table that is set back on purpose. The answers that are still to come are held against nothing. */
    void giveUp() {
        isGivenUp = true;
    }

    void commit(Bench.Node node) {
        String path = "file-" + files++;
        long before = seenBy(node);
        long due = newestAnswered;
        byte[] add = "{\"add\":{\"path\":\"%s\",\"size\":1}}\n".formatted(path).getBytes(UTF_8);
        long version = node.ledger
                .table(name)
                .commitLines(add, add.length, CommitOptions.NONE)
                .version();
        if (isGivenUp) {
            return;
        }
        assertThat(version).as("the version of %s", path).isGreaterThan(before);
        assertThat(acknowledged.values()).as("the versions acknowledged before").doesNotContain(version);
        assertThat(version).as("a version that is acknowledged").isGreaterThan(due);
        acknowledged.put(path, version);
        newestAnswered = Math.max(newestAnswered, version);
    }

    void read(Bench.Node node) {
        long before = seenBy(node);
        long due = newestAnswered;
        Plan plan = node.ledger
                .table(name)
                .readingAhead(
                        At.newest(),
                        view -> new Plan(
                                view.version(),
                                TableFixture.plan(node.ledger, view, Condition.ALL, KeyRange.ALL)
                                        .keySet()));
        if (isGivenUp) {
            return;
        }
        assertThat(plan.version()).as("a version that is served").isGreaterThanOrEqualTo(before);
        assertThat(plan.paths()).hasSize((int) plan.version());
        assertThat(plan.paths()).containsAll(lastServed.getOrDefault(node, Set.of()));
        assertThat(plan.paths().stream().map(acknowledged::get).filter(Objects::nonNull))
                .as("the versions of the files of one plan")
                .doesNotHaveDuplicates();
        acknowledged.forEach((path, version) -> assertThat(plan.paths().contains(path))
                .as("whether version %d has %s of version %d", plan.version(), path, version)
                .isEqualTo(version <= plan.version()));
        assertThat(plan.version()).as("a version that is served").isGreaterThanOrEqualTo(due);
        lastServed.put(node, plan.paths());
        newestAnswered = Math.max(newestAnswered, plan.version());
    }

    private long seenBy(Bench.Node node) {
        return node.ledger.status().stream()
                .filter(table -> table.name().equals(name))
                .mapToLong(TableStatus::version)
                .max()
                .orElse(0);
    }
}
