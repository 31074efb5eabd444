package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Analysts who open, commit and abandon merges, and the workers who lease their tasks. */
final class Merging {
    private static final int POLLS = 6;

    private final World world;
    private final Truth truth;
    private final Map<String, Write> merges = new HashMap<>();
    private int results;

    Merging(World world) {
        this.world = world;
        this.truth = world.truth;
    }

    void runMerge(Client analyst) {
        Write write = truth.newWrite();
        write.merge = new Write.Merge();
        write.leastSizeRead = world.chance(50) ? Long.MAX_VALUE : analyst.someSize();
        boolean serializable = world.chance(20);
        MergeRequest request = MergeRequest.of(write.where(), 1 + world.random.nextInt(3))
                .withAuthor(write.name)
                .withIsolation(serializable ? MergeRequest.SERIALIZABLE : null)
                .withWork(Json.mapper().createObjectNode());
        MergeInfo info = analyst.ask(table -> table.merges().open(request)).orElse(null);
        if (info == null) {
            return;
        }
        assertThat(info.readVersion()).as("a merge's read version").isGreaterThanOrEqualTo(write.versionWhenSent);
        write.merge.info = info;
        write.options = CommitOptions.NONE.withReadVersion(info.readVersion()).withSerializable(serializable);
        assertThat(info.files()).isEqualTo(MergePromises.planned(truth, write).size());
        merges.put(info.id(), write);
        for (int poll = 0; poll < POLLS && !(commit(analyst, write, poll) && world.chance(60)); poll++) {
            // The analyst lends a hand, so that two results race for one task.
            carryOut(analyst, write, world.random.nextInt(info.tasks()));
            if (world.chance(8)) {
                abandon(analyst, write);
            }
        }
        if (world.chance(90)) {
            abandon(analyst, write);
        }
    }

    /** Returns whether there was a task. */
    boolean work(Client worker) {
        Lease lease = worker.askLedger(ledger -> ledger.lease().orElse(null)).orElse(null);
        Write write = lease == null ? null : merges.get(lease.id());
        if (write != null) {
            truth.count("task leased");
            carryOut(worker, write, lease.task());
        }
        return write != null;
    }

    private boolean commit(Client analyst, Write write, int poll) {
        CommitOptions options = CommitOptions.NONE.withIdempotencyKey(poll == 0 ? null : "try-" + poll);
        Write.Attempt attempt = write.newAttempt(truth.revealedVersion());
        Optional<Long> version = analyst.ask(
                table -> world.referee.write(attempt, () -> table.merges().commit(write.merge.info.id(), options)));
        version.ifPresent(unused -> truth.count("merge committed"));
        return version.isPresent();
    }

    private void abandon(Client analyst, Write write) {
        analyst.ask(table -> {
            table.merges().abandon(write.merge.info.id());
            world.referee.follow();
            if (!truth.mayBeForgotten(write)) {
                assertThat(write.versions)
                        .as("the versions of an abandoned merge")
                        .isEmpty();
            }
            write.merge.abandoned = true;
            return true;
        });
    }

    private void carryOut(Client client, Write write, int task) {
        Write.Merge merge = write.merge;
        String id = merge.info.id();
        Map<String, Long> files = client.askLedger(ledger -> ledger.table(TableFixture.NAME)
                        .merges()
                        .reading(
                                id,
                                task,
                                part -> new TreeMap<>(TableFixture.plan(
                                        ledger,
                                        part.view(),
                                        Condition.parse(part.where(), part.columns()),
                                        part.range()))))
                .orElse(null);
        if (files == null) {
            return;
        }
        requireTasksPartitionThePlan(write, task, files);
        Edit result = new Edit(
                Map.of("merged-" + ++results, (long) results),
                files.keySet().stream().filter(path -> world.chance(40)).collect(Collectors.toSet()));
        if (!merge.acknowledged.contains(task)) {
            merge.firstResults
                    .computeIfAbsent(task, unused -> new ArrayList<>())
                    .add(result);
        }
        world.storeFiles(result);
        boolean stored = world.chance(50);
        client.ask(table -> {
            try (ChangeBuilder builder = table.merges().newResult(id)) {
                Change change = TableFixture.build(builder, result, true);
                table.merges().putResult(id, task, stored ? client.storedBy(table, change) : change);
            }
            return merge.acknowledged.add(task);
        });
    }

    private void requireTasksPartitionThePlan(Write write, int task, Map<String, Long> files) {
        Map<Integer, Map<String, Long>> tasks = write.merge.tasks;
        assertThat(files).as("a task that is read again").isEqualTo(tasks.computeIfAbsent(task, unused -> files));
        if (tasks.size() == write.merge.info.tasks()) {
            Map<String, Long> all = new TreeMap<>();
            tasks.values().forEach(all::putAll);
            assertThat(all)
                    .as("the files of all tasks")
                    .isEqualTo(MergePromises.planned(truth, write))
                    .hasSize(tasks.values().stream().mapToInt(Map::size).sum());
        }
    }
}
