package dev.ledgerline.server.routes;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Merges;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.write.merge.MergePlan;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A merge from its plan to its commit, and the leases that hand its tasks to workers. */
record MergeRoutes(Tables tables, ChangeReceiver receiver, Admission lanes) {
    private static final int LONG_WORK_BYTES = 256 << 10;
    private static final String MERGES = "/v1/tables/{table}/merges";
    private static final String MERGE = MERGES + "/{id}";
    private static final String TASK = MERGE + "/tasks/{task}";

    List<Route> routes() {
        return List.of(
                Route.of(
                        "createKeySet", "POST /v1/tables/{table}/key-sets?column", Role.WRITE, receiver::receiveKeySet),
                Route.of("openMerge", "POST " + MERGES, Role.WRITE, this::open),
                Route.of("listMerges", "GET " + MERGES, Role.READ, this::list),
                Route.of("describeMerge", "GET " + MERGE, Role.READ, this::describe),
                Route.of("abandonMerge", "DELETE " + MERGE, Role.WRITE, this::abandon),
                Route.of(
                        "commitMerge",
                        "POST " + MERGE + "/commit?storedAfter&byRow&app&epoch",
                        Role.WRITE,
                        this::commit),
                Route.of("readTask", "GET " + TASK + "?stats&statsColumns", Role.READ, this::readTask),
                Route.of("putResult", "PUT " + TASK + "/result?schemaVersion", Role.WRITE, this::putResult),
                Route.of("renewLease", "POST " + TASK + "/lease", Role.WRITE, this::renewLease),
                Route.of("lease", "POST /v1/leases", Role.WRITE, this::lease));
    }

    private void open(Exchange exchange) {
        exchange.runWithJson(
                lanes.heavy(),
                MergeRequest.class,
                request -> PackingRoutes.afterTurn(
                        exchange,
                        lanes.heavy(),
                        () -> exchange.sendJson(201, merges(exchange).open(request, CommitRoutes.keyOf(exchange)))));
    }

    private void list(Exchange exchange) {
        exchange.runIn(
                lanes.reads(),
                () -> ListingReply.send(
                        exchange,
                        MediaTypes.JSON,
                        reader -> reader.accept(new JsonList(
                                "",
                                "merges",
                                merges(exchange).eachOpen().iterator(),
                                tables.resources().cache(),
                                0))));
    }

    private void describe(Exchange exchange) {
        exchange.answerIn(lanes.reads(), () -> merges(exchange).get(id(exchange)));
    }

    private void abandon(Exchange exchange) {
        exchange.acknowledgeIn(lanes.commits(), () -> merges(exchange).abandon(id(exchange)));
    }

    private void commit(Exchange exchange) {
        CommitOptions stated = CommitOptions.NONE
                .withIdempotencyKey(CommitRoutes.keyOf(exchange))
                .withStoredAfter(Tables.storedAfter(exchange))
                .withByRow(exchange.query().flag("byRow"))
                .withSender(ClientFeatures.sender(exchange));
        if (exchange.query().optionalText("app") != null || exchange.query().optionalText("epoch") != null) {
            String app = exchange.query().text("app");
            long epoch = exchange.query().number("epoch");
            exchange.answerIn(lanes.heavy(), () -> merges(exchange).commitEpoch(id(exchange), stated, app, epoch));
            return;
        }
        exchange.runIn(
                lanes.heavy(),
                () -> Tables.sendVersion(exchange, 200, merges(exchange).commit(id(exchange), stated)));
    }

    /** Hundreds of workers ask at the same moment, and analysts must not queue behind them. */
    private void readTask(Exchange exchange) {
        int number = task(exchange);
        PlanReply reply = new PlanReply(
                exchange,
                tables,
                exchange.query().flag("stats"),
                exchange.query().optionalNames("statsColumns"));
        exchange.markAsBulk();
        exchange.runIn(lanes.tasks(), () -> {
            Table table = tables.openToRead(exchange);
            reply.send(reader -> table.merges().reading(id(exchange), number, task -> {
                ListingSource.Source scan = reply.scan(table, task.view(), task.where(), task.columns(), task.range());
                reader.accept(
                        ChargedSource.of(scan, task.view(), tables.resources().cache()));
                return task;
            }));
        });
    }

    private void putResult(Exchange exchange) {
        int number = task(exchange);
        Long schemaVersion = exchange.query().optionalNumber("schemaVersion");
        exchange.markAsBulk();
        receiver.receive(
                exchange,
                lanes.results(),
                (table, handle) -> {
                    Supplier<Runnable> check = table.merges().fetchResult(id(exchange), number, handle);
                    exchange.runIn(lanes.tasks(), () -> {
                        Runnable store = check.get();
                        exchange.runIn(lanes.results(), () -> {
                            store.run();
                            exchange.sendJson(200, Map.of("task", number));
                        });
                    });
                },
                table -> {
                    ChangeBuilder builder = exchange.own(table.merges().newResult(id(exchange), schemaVersion));
                    return ChangeReceiver.Slices.of(slice -> builder.feed(slice.bytes(), 0, slice.length()), () -> {
                        table.merges().putResult(id(exchange), number, builder.finish(), schemaVersion);
                        exchange.sendJson(200, Map.of("task", number));
                    });
                },
                null);
    }

    private void renewLease(Exchange exchange) {
        int number = task(exchange);
        exchange.acknowledgeIn(lanes.commits(), () -> merges(exchange).renewLease(id(exchange), number));
    }

    private void lease(Exchange exchange) {
        exchange.runIn(
                lanes.commits(),
                () -> tables.ledger().lease().ifPresentOrElse(lease -> send(exchange, lease), exchange::sendNoContent));
    }

    /** Hundreds of workers may get the same work at once, and each reply is a copy of it. */
    private void send(Exchange exchange, Lease lease) {
        Runnable send = () -> exchange.sendJson(200, lease);
        if (MergePlan.bytesOf(lease.work()) > LONG_WORK_BYTES) {
            exchange.runIn(lanes.heavy(), send);
        } else {
            send.run();
        }
    }

    private Merges merges(Exchange exchange) {
        return tables.open(exchange).merges();
    }

    private static String id(Exchange exchange) {
        return exchange.path().text("id");
    }

    private static int task(Exchange exchange) {
        return (int) exchange.path().number("task", 0, Integer.MAX_VALUE);
    }
}
