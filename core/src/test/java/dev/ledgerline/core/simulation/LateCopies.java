package dev.ledgerline.core.simulation;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.simulation.Generations.Generation;
import dev.ledgerline.core.simulation.Generations.Kind;
import dev.ledgerline.core.simulation.Generations.Request;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Clients that send every kind of write, and late copies of it, to a name that they drop and create again. */
final class LateCopies {
    private final World world;
    private final Generations generations;

    LateCopies(World world) {
        this.world = world;
        this.generations = world.generations;
    }

    void step(Client client) {
        Generation table = generations.newest();
        if (table == null || world.chance(generations.exists() ? 3 : 70)) {
            create(client);
            return;
        }
        switch (world.random.nextInt(9)) {
            case 0 -> drop(client, table);
            case 1 -> alter(client, table);
            case 2 -> restore(client, table);
            case 3, 4 -> merge(client, table);
            case 5, 6 -> plan(client);
            default -> commit(client, table);
        }
    }

    private void create(Client client) {
        Request create = generations.newRequest(Kind.CREATE, null);
        TableDefinition definition =
                world.scenario.table().withKeyRetention(Generations.KEY_RETENTION.plusSeconds(create.number));
        send(client, create, (ledger, key) -> ledger.create(Generations.NAME, definition, key)
                .id());
    }

    private void drop(Client client, Generation table) {
        if (world.chance(20)) {
            generations.removeFolder(table);
        }
        Optional<Boolean> dropped = send(client, generations.newRequest(Kind.DROP, table), (ledger, key) -> {
            open(ledger, table).drop(key);
            return true;
        });
        if (dropped.isPresent() && world.chance(50)) {
            generations.removeFolder(table);
        }
    }

    private void commit(Client client, Generation table) {
        Request commit = generations.newRequest(Kind.COMMIT, table);
        Edit edit = Edit.add(commit.name(), 1);
        byte[] lines = edit.jsonLines(true);
        boolean asLines = world.chance(50);
        send(
                client,
                commit,
                (ledger, key) -> asLines
                        ? open(ledger, table)
                                .commitLines(lines, lines.length, options(commit, key))
                                .version()
                        : TableFixture.commit(open(ledger, table), edit, true, options(commit, key)));
    }

    private void alter(Client client, Generation table) {
        Request alter = generations.newRequest(Kind.ALTER, table);
        TableChange change = new TableChange(List.of(), world.scenario.table().retention());
        send(client, alter, (ledger, key) -> open(ledger, table).alter(change, options(alter, key)));
    }

    private void restore(Client client, Generation table) {
        Request restore = generations.newRequest(Kind.RESTORE, table);
        restore.restored = world.random.nextInt(table.versions.size());
        send(client, restore, (ledger, key) -> open(ledger, table).restore(restore.restored, options(restore, key)));
    }

    private void merge(Client client, Generation table) {
        Request opening = generations.newRequest(Kind.OPEN, table);
        MergeRequest request = MergeRequest.of("id < 0", 1).withAuthor(opening.name());
        String merge = send(client, opening, (ledger, key) -> open(ledger, table)
                        .merges()
                        .open(request, key)
                        .id())
                .orElse(null);
        if (merge == null) {
            return;
        }
        opening.result = aboutMerge(Kind.RESULT, table, merge);
        Edit edit = Edit.add(opening.result.name(), 1);
        send(client, opening.result, (ledger, key) -> {
            Table opened = open(ledger, table);
            try (ChangeBuilder builder = opened.merges().newResult(merge)) {
                opened.merges().putResult(merge, 0, TableFixture.build(builder, edit, true));
            }
            return true;
        });
        if (world.chance(60)) {
            send(client, aboutMerge(Kind.COMMIT_MERGE, table, merge), (ledger, key) -> open(ledger, table)
                    .merges()
                    .commit(merge));
        }
        if (world.chance(70)) {
            send(client, aboutMerge(Kind.ABANDON, table, merge), (ledger, key) -> {
                open(ledger, table).merges().abandon(merge);
                return true;
            });
        }
    }

    private void plan(Client client) {
        record Plan(long version, Set<String> paths) {}
        int requestsBefore = generations.requestCount();
        Set<String> droppedBefore = generations.dropped();
        ask(client, ledger -> {
            try {
                Table table = ledger.table(Generations.NAME);
                Plan plan = table.readingAhead(
                        At.newest(),
                        view -> new Plan(
                                view.version(),
                                TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL)
                                        .keySet()));
                String id = table.id();
                world.referee.judge(() -> generations.served(requestsBefore, id, plan.version(), plan.paths()));
                return true;
            } catch (LedgerlineException e) {
                world.referee.judge(() -> generations.refusedPlan(droppedBefore, e));
                throw e;
            }
        });
    }

    /** A write without a key is sent once, though a coordinator may pass it on twice. Any other has late copies. */
    private <T> Optional<T> send(Client client, Request request, BiFunction<Ledger, String, T> work) {
        String key = request.merge != null || world.chance(85) ? request.name() : null;
        Function<Ledger, T> copy = ledger -> {
            boolean isRepeat = generations.arrived(request);
            try {
                T answer = work.apply(ledger, key);
                world.scheduler.note(request + " is answered with " + answer);
                world.referee.judge(() -> generations.answered(request, answer));
                return answer;
            } catch (LedgerlineException e) {
                world.scheduler.note(request + " gets " + e.code());
                world.referee.judge(() -> generations.refused(request, isRepeat, e.code()));
                throw e;
            }
        };
        for (int copies = key == null ? 0 : world.random.nextInt(3); copies > 0; copies--) {
            client.later(() -> ask(client, copy));
        }
        return ask(client, copy);
    }

    /** @param work has {@link Generations} judge its refusals */
    private static <T> Optional<T> ask(Client client, Function<Ledger, T> work) {
        return askOfOtherTable(client, ledger -> {
            try {
                return work.apply(ledger);
            } catch (LedgerlineException e) {
                // The referee knows only of damage to the main table.
                throw e.code() == ErrorCode.CORRUPT ? LedgerlineException.busy(e.detail()) : e;
            }
        });
    }

    static <T> Optional<T> askOfOtherTable(Client client, Function<Ledger, T> work) {
        return client.askLedger(ledger -> {
            try {
                return work.apply(ledger);
            } catch (LedgerlineException e) {
                // The referee would take a conflict's version for one of the main table.
                throw new LedgerlineException(e.code(), e.detail(), e);
            }
        });
    }

    private Request aboutMerge(Kind kind, Generation table, String merge) {
        Request request = generations.newRequest(kind, table);
        request.merge = merge;
        return request;
    }

    private static Table open(Ledger ledger, Generation table) {
        return ledger.table(Generations.NAME, table.id);
    }

    private static CommitOptions options(Request request, String key) {
        return CommitOptions.NONE.withIdempotencyKey(key).withAuthor(request.name());
    }
}
