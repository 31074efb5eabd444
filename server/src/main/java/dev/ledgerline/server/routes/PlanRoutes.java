package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Splits;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Parameters;
import dev.ledgerline.server.http.RequestBody;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.readiness.PlanSamples;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Scan plans: whole, in splits, or explained. */
record PlanRoutes(Tables tables, Admission lanes, PlanSamples samples) {
    private static final Pattern KEY_SET = Pattern.compile("KEY_SET", Pattern.CASE_INSENSITIVE);
    private static final int DEFAULT_FILES_PER_SPLIT = 10_000;

    record SplitRequest(
            @Nullable String where,
            @Nullable Long version,
            @Nullable Instant timestamp,
            @Nullable String tag,
            @Nullable Integer filesPerSplit) {}

    record ExplainRequest(
            @Nullable String where,
            @Nullable Long version,
            @Nullable Instant timestamp,
            @Nullable String tag) {}

    List<Route> routes() {
        String files = "/v1/tables/{table}/files";
        return List.of(
                Route.of(
                        "plan",
                        "GET " + files + "?where&version&timestamp&tag&stats&statsColumns&from&to",
                        Role.READ,
                        this::get),
                Route.of("planByPost", "POST " + files, Role.READ, this::post),
                Route.of("split", "POST /v1/tables/{table}/splits", Role.READ, this::split),
                Route.of("explain", "POST /v1/tables/{table}/explain", Role.READ, this::explain));
    }

    private void get(Exchange exchange) {
        Parameters query = exchange.query();
        PlanRequest request = PlanRequest.where(query.optionalText("where"))
                .at(Tables.at(exchange))
                .withStats(query.flag("stats"))
                .within(new Split(query.optionalText("from"), query.optionalText("to")));
        List<String> columns = query.optionalNames("statsColumns");
        enqueue(exchange, columns == null ? request : request.withStatsColumns(columns));
    }

    private void post(Exchange exchange) {
        exchange.body().readAll(RequestBody.MAX_JSON_BYTES, json -> {
            if (RequestBody.isLong(json.length)) {
                exchange.runIn(lanes.heavy(), () -> plan(exchange, RequestBody.parse(json, PlanRequest.class)));
            } else {
                enqueue(exchange, RequestBody.parse(json, PlanRequest.class));
            }
        });
    }

    /** Plans on the same columns are slow together, as they are while an index is built. So are all that replay. */
    private void enqueue(Exchange exchange, PlanRequest request) {
        String where = Objects.requireNonNullElse(request.where(), "");
        samples.note(exchange.table(), request, exchange.header("Accept"));
        exchange.setKind(
                request.at().isNewest() ? "newest" + ConditionWords.of(where).hashCode() : "older");
        boolean split = request.from() != null || request.to() != null;
        Lane usual = split ? lanes.tasks() : lanes.reads();
        boolean joinsKeys = !split && KEY_SET.matcher(where).find();
        exchange.runIn(
                joinsKeys || RequestBody.isLong(where.length()) ? lanes.heavy() : usual, () -> plan(exchange, request));
    }

    private void plan(Exchange exchange, PlanRequest request) {
        Table table = tables.openToRead(exchange);
        KeyRange range = new KeyRange(request.from(), request.to());
        PlanReply reply = new PlanReply(exchange, tables, request.stats(), request.statsColumns());
        reply.send(reader -> table.readingAhead(request.at(), view -> {
            ListingSource.Source scan = reply.scan(table, view, request.where(), view.definition(), range);
            reader.accept(
                    request.at().isNewest()
                            ? scan
                            : ChargedSource.of(scan, view, tables.resources().cache()));
            return view;
        }));
    }

    private void split(Exchange exchange) {
        exchange.runWithJson(lanes.heavy(), SplitRequest.class, request -> {
            int size = Objects.requireNonNullElse(request.filesPerSplit(), DEFAULT_FILES_PER_SPLIT);
            At at = new At(request.version(), request.timestamp(), request.tag());
            Table table = tables.openToRead(exchange);
            ListingReply.send(
                    exchange,
                    MediaTypes.JSON,
                    reader -> reader.accept(
                            table.reading(at, view -> split(exchange, table, view, request.where(), size))));
        });
    }

    /** A {@link SplitPlan}. */
    private ListingSource.Source split(
            Exchange exchange, Table table, View view, @Nullable String sql, int filesPerSplit) {
        ClientFeatures.requireNoUnknownPadding(exchange, view.definition());
        Splits splits;
        try (HeldCondition where = planner().parse(sql, view.definition());
                NarrowedFiles narrowed = table.keySets().narrow(view.files(), where.condition())) {
            splits = planner().splitEvery(narrowed.files(), where.condition(), filesPerSplit);
        }
        return new JsonList(
                "\"version\":" + view.version() + ",\"files\":" + splits.files() + ",",
                "splits",
                splits.ranges().stream()
                        .map(range -> new Split(range.from(), range.to()))
                        .iterator(),
                tables.resources().cache(),
                splits.retainedBytes());
    }

    private void explain(Exchange exchange) {
        exchange.runWithJson(lanes.heavy(), ExplainRequest.class, request -> {
            Table table = tables.openToRead(exchange);
            Object explanation = table.reading(new At(request.version(), request.timestamp(), request.tag()), view -> {
                exchange.setHeader("Ledgerline-Version", view.version());
                try (HeldCondition where = planner().parse(request.where(), view.definition());
                        NarrowedFiles narrowed = table.keySets().narrow(view.files(), where.condition())) {
                    return narrowed.explain(where.condition());
                }
            });
            exchange.sendJson(200, explanation);
        });
    }

    private Planner planner() {
        return tables.ledger().planner();
    }
}
