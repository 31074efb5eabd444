package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Expression;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.plan.Splits;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.iceberg.FloatTerms.Doubt;
import dev.ledgerline.server.iceberg.TaskFormat.DeleteFile;
import dev.ledgerline.server.routes.ChargedSource;
import dev.ledgerline.server.routes.ScanSource;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Plans scans for Iceberg clients. A short plan comes at once, and a long one as tokens for its pages. */
record ScanPlanning(Ledger ledger, Resources resources, WaitingThreads readers, Admission lanes) {
    private static final int FILES_PER_PAGE = 10_000;

    /** Bounds the list of tokens. Pages are streamed, so fewer and longer ones cost a coordinator no memory. */
    private static final int TOKEN_LIST_BYTES = 1 << 20;

    private static final int GUESSED_RANGE_BYTES = 400;
    private static final int MAX_FILTER_LENGTH = 512 << 10;

    /** Every further AND or OR is one more level, so filters are deeper than any other JSON here. */
    private static final int MAX_FILTER_NESTING = 500;

    private static final ObjectMapper FILTERS = new ObjectMapper(Json.newFactory()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_FILTER_NESTING)
                            .maxTokenCount(Json.MAX_REQUEST_TOKENS)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    void plan(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        exchange.runWithBody(lanes.tasks(), body -> {
            JsonNode request = parse(new String(body, StandardCharsets.UTF_8));
            String filter = request.hasNonNull("filter") ? request.get("filter").toString() : "true";
            if (filter.length() > MAX_FILTER_LENGTH) {
                throw LedgerlineException.tooLarge("The filter is longer than " + MAX_FILTER_LENGTH + " characters.");
            }
            Table table = name.open(ledger, exchange);
            TableInfo newest = table.describe(At.newest());
            Reader reader = Reader.of(exchange, request);
            // PyIceberg binds a filter to the columns that it has loaded, whichever snapshot it reads.
            boolean namesAreOfVersion = request.hasNonNull("snapshot-id") && reader != Reader.PYICEBERG;
            Optional<At> remembered = LoadedVersion.of(exchange, newest);
            if (remembered.isEmpty() && name.at().isNewest() && !request.hasNonNull("snapshot-id")) {
                LoadedVersion.requireNoneLost(exchange);
            }
            At loaded = remembered.orElse(name.at());
            HandleGuard guard = LoadedVersion.guardOf(exchange, request.hasNonNull("snapshot-id"));
            List<PlanTask> pages = table.reading(snapshotOf(request, loaded, OwnSnapshot.of(exchange)), view -> {
                CharPadding.requireRemoved(view.definition());
                if (request.hasNonNull("snapshot-id")
                        && view.definition().schemaId() < newest.definition().schemaId()) {
                    requireOwnColumns(new EarlierColumns(table, table.describe(loaded), view), reader, filter);
                }
                List<Field> schema = shown(table, newest, view).schema();
                String columns = PlanTask.spell(SelectedColumns.of(request.path("select"), schema, reader));
                return pages(
                        view,
                        newest,
                        new PlanTask(
                                view.tableId(),
                                view.version(),
                                filter,
                                columns,
                                PlanTask.spell(SelectedColumns.withStructLists(request.path("select"), schema)),
                                reader,
                                namesAreOfVersion,
                                guard,
                                null,
                                null));
            });
            String planId = UUID.randomUUID().toString();
            if (pages.size() == 1) {
                send(exchange, table, newest, pages.get(0), "\"status\":\"completed\",\"plan-id\":\"" + planId + "\",");
            } else {
                List<String> tokens = pages.stream().map(PlanTask::toToken).toList();
                exchange.sendJson(200, Map.of("status", "completed", "plan-id", planId, "plan-tasks", tokens));
            }
        });
    }

    void fetchTasks(Exchange exchange) {
        TableName name = TableName.parse(exchange.table());
        exchange.runWithBody(lanes.tasks(), body -> {
            String token = parse(new String(body, StandardCharsets.UTF_8))
                    .path("plan-task")
                    .asText();
            PlanTask page = PlanTask.fromToken(token);
            Table table = name.open(ledger, exchange);
            send(exchange, table, table.describe(At.newest()), page, "");
        });
    }

    private void requireOwnColumns(EarlierColumns columns, Reader reader, String filter) {
        if (columns.scanned().version() < columns.loaded().version()) {
            columns.requireShown(resources.cache());
            if (reader == Reader.PYICEBERG) {
                columns.requireSameMeanings(parse(filter));
            }
        }
    }

    private static At snapshotOf(JsonNode request, At loaded, @Nullable OwnSnapshot own) {
        if (request.hasNonNull("start-snapshot-id") || request.hasNonNull("end-snapshot-id")) {
            throw LedgerlineException.badRequest(
                    "Incremental scans are not supported here. /v1/tables/{table}/changes lists what changed.");
        }
        if (!request.hasNonNull("snapshot-id")) {
            return loaded;
        }
        if (!request.get("snapshot-id").isIntegralNumber()) {
            throw LedgerlineException.badRequest("\"snapshot-id\" must be a version number.");
        }
        long id = request.get("snapshot-id").longValue();
        return At.version(own != null && own.id() == id ? own.version() : id);
    }

    /** The columns with which a client reads a version: the newest, unless some have been changed since. */
    private static TableInfo shown(Table table, TableInfo newest, View view) {
        return view.definition().revision() == newest.definition().revision()
                ? newest
                : table.describe(At.version(view.version()));
    }

    private List<PlanTask> pages(View view, TableInfo newest, PlanTask whole) {
        Splits splits;
        try (HeldCondition where = conditionOf(whole, view, newest)) {
            splits = ledger.planner().splitEvery(view.files(), where.condition(), FILES_PER_PAGE);
        }
        int mostPages = Math.max(
                1,
                TOKEN_LIST_BYTES
                        / (2
                                        * (whole.filter().length()
                                                + String.valueOf(whole.columns())
                                                        .length())
                                + GUESSED_RANGE_BYTES));
        int rangesEach = (splits.ranges().size() + mostPages - 1) / mostPages;
        List<PlanTask> pages = new ArrayList<>();
        for (int first = 0; first < splits.ranges().size(); first += rangesEach) {
            int last = Math.min(first + rangesEach, splits.ranges().size()) - 1;
            String from = splits.ranges().get(first).from();
            pages.add(whole.within(from, splits.ranges().get(last).to()));
        }
        return pages;
    }

    private void send(Exchange exchange, Table table, TableInfo newest, PlanTask page, String fields) {
        ListingReply.send(
                exchange,
                MediaTypes.JSON,
                reply -> table.reading(At.version(page.version()), view -> {
                    if (!view.tableId().equals(page.tableId())) {
                        throw LedgerlineException.notFound("The table that this plan was made for has been dropped.");
                    }
                    ListingSource.Source files = ScanSource.open(
                            table,
                            conditionOf(page, view, newest),
                            condition -> scan(table, shown(table, newest, view), view, condition, page, fields));
                    reply.accept(new WithoutFirstComma(ChargedSource.of(files, view, resources.cache())));
                    return view;
                }));
    }

    private Scan scan(Table table, TableInfo shown, View view, Condition condition, PlanTask page, String fields) {
        // Before the reply begins, since one that breaks off could not say why.
        Queue<Selection> planned = new ConcurrentLinkedQueue<>();
        ledger.planner().forEach(view.files(), condition, page.range(), planned::add);
        planned.forEach(ScanPlanning::requireNoVectors);
        JsonNode filter = parse(page.filter());
        FileCheck check = new FileCheck(resources, readers, shown, view.imported(), page.reader());
        CheckedPage checked = check.requireReadable(
                planned,
                page.selectedAmong(shown.schema().size()),
                page.listsAmong(shown.schema().size()),
                SelectedColumns.inFilter(filter, shown.schema()),
                IcebergFilter.testedForNull(filter, shown.definition()));
        List<Selection> leftOut = new ArrayList<>();
        List<DeleteFile> deletes = List.of();
        if (page.reader() == Reader.PYICEBERG) {
            AbsentColumns.misjudged(filter, view.definition()).forEach((leaf, areNullsRuledOut) -> {
                List<Expression> nulls = List.of(new Expression.IsNull(leaf.path()));
                leftOut.addAll(check.lacking(leaf, mayHoldAny(nulls, planned, view, page), areNullsRuledOut));
            });
            NarrowedLiterals.misjudgedRows(filter, view.definition())
                    .forEach((leaf, rows) -> check.requireWide(leaf, mayHoldAny(rows, planned, view, page)));
            NarrowedLiterals.wholeDigits(filter, view.definition())
                    .forEach((leaf, digits) -> check.requireDigits(leaf, digits, planned));
            Map<Doubt, Collection<Selection>> doubted = new HashMap<>();
            FloatTerms.doubtsOf(filter, view.definition())
                    .forEach(doubt -> doubted.put(doubt, mayHoldAny(List.of(doubt.rows()), planned, view, page)));
            deletes = doubted.isEmpty() ? List.of() : readWhole(doubted, check, shown, view);
        } else if (!checked.misplaced().isEmpty()) {
            deletes = List.of(new DeleteFile(EmptyDeletes.provide(table, shown), checked.misplaced()));
        }
        HandleGuard guard = page.guard();
        boolean isEmpty = planned.stream().allMatch(some -> some.rows().isEmpty());
        TaskFormat format = new TaskFormat(
                fields,
                guard == null ? HandleGuard.Lead.NONE : guard.provide(shown, page, isEmpty),
                view.definition(),
                shown,
                view.imported(),
                Residual.of(filter, view.definition()),
                page.reader(),
                checked,
                byRun(leftOut),
                deletes);
        return ledger.planner().scan(view.files(), condition, page.range(), format);
    }

    /** Has PyIceberg skip no row group of the files that may hold a doubted number. Refuses what it would still misjudge. */
    private static List<DeleteFile> readWhole(
            Map<Doubt, Collection<Selection>> doubted, FileCheck check, TableInfo table, View view) {
        Map<RunId, Selection> all = new HashMap<>();
        doubted.forEach((doubt, files) -> {
            if (doubt.value() == 0) {
                check.requireNoOtherZero(doubt, files);
            }
            files.forEach(some -> all.computeIfAbsent(
                            some.run().ref().id(), run -> new Selection(some.run(), new RoaringBitmap()))
                    .rows()
                    .or(some.rows()));
        });
        try {
            return EmptyVectors.provide(table, view.imported(), all.values());
        } catch (StoreException e) {
            // A full store must not stop readers.
            doubted.forEach((doubt, files) -> check.requireNone(doubt, files, e));
            return List.of();
        }
    }

    private Collection<Selection> mayHoldAny(
            List<Expression> rows, Collection<Selection> planned, View view, PlanTask page) {
        Map<RunId, RoaringBitmap> byRun = byRun(planned);
        Queue<Selection> files = new ConcurrentLinkedQueue<>();
        try (HeldCondition where =
                ledger.planner().parse(page.filter(), () -> Condition.of(new Expression.Or(rows), view.definition()))) {
            ledger.planner()
                    .forEach(
                            view.files(),
                            where.condition(),
                            page.range(),
                            some -> files.add(new Selection(
                                    some.run(),
                                    RoaringBitmap.and(
                                            some.rows(),
                                            byRun.getOrDefault(some.run().ref().id(), new RoaringBitmap())))));
        }
        return files;
    }

    private static Map<RunId, RoaringBitmap> byRun(Collection<Selection> files) {
        Map<RunId, RoaringBitmap> byRun = new HashMap<>();
        files.forEach(some -> byRun.computeIfAbsent(some.run().ref().id(), unused -> new RoaringBitmap())
                .or(some.rows()));
        return byRun;
    }

    private static void requireNoVectors(Selection files) {
        String path = StoredVectors.firstPath(files.run(), files.rows());
        if (path != null) {
            throw LedgerlineException.badRequest(
                    "The file " + path
                            + " has a deletion vector, and this catalog does not serve deletion vectors. Read the table with"
                            + " Ledgerline's own connectors or warehouse=manifests, or drop its vectors with 'alter --no-deletion-vectors' and then 'optimize'.");
        }
    }

    private HeldCondition conditionOf(PlanTask page, View view, TableInfo newest) {
        TableDefinition columns = view.definition();
        return ledger.planner().parse(page.filter(), () -> {
            JsonNode filter = parse(page.filter());
            // A scan that names no version may have met a later one.
            TableDefinition latest = view.version() >= newest.version() ? columns : newest.definition();
            return Condition.of(
                    page.namesAreOfVersion()
                            ? IcebergFilter.translate(filter, columns)
                            : IcebergFilter.translateForAnySchema(filter, columns, latest),
                    columns);
        });
    }

    private static JsonNode parse(String json) {
        try {
            return FILTERS.readTree(json);
        } catch (StreamConstraintsException e) {
            throw LedgerlineException.tooLarge("The request is past a limit: " + e.getOriginalMessage());
        } catch (JsonProcessingException e) {
            throw LedgerlineException.badRequest("The request cannot be read as JSON: " + e.getOriginalMessage());
        }
    }

    private static final class WithoutFirstComma implements ListingSource.Source {
        private final ListingSource.Source source;
        private boolean isListOpening;

        WithoutFirstComma(ListingSource.Source source) {
            this.source = source;
        }

        @Override
        public @Nullable ByteBuffer next() {
            ByteBuffer piece = source.next();
            if (piece != null && piece.hasRemaining()) {
                if (isListOpening && piece.get(piece.position()) == ',') {
                    piece.position(piece.position() + 1);
                }
                isListOpening = piece.get(piece.limit() - 1) == '[';
            }
            return piece;
        }

        @Override
        public void failedMidway(RuntimeException failure) {
            source.failedMidway(failure);
        }

        @Override
        public void close() {
            source.close();
        }
    }
}
