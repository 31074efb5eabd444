package dev.ledgerline.server.routes;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.plan.encode.WithoutVectors;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.http.MediaTypes;
import java.util.List;
import org.eclipse.jetty.http.HttpHeader;
import org.jspecify.annotations.Nullable;

/** A scan plan on its way out, in the format that the client accepts. */
final class PlanReply {
    private final Exchange exchange;
    private final Planner planner;
    private final LocalDisk disk;
    private final boolean stats;
    private final @Nullable List<String> statsColumns;
    private final String mediaType;

    PlanReply(Exchange exchange, Tables tables, boolean stats, @Nullable List<String> statsColumns) {
        this.exchange = exchange;
        this.planner = tables.ledger().planner();
        this.disk = tables.resources().disk();
        this.stats = stats;
        this.statsColumns = statsColumns;
        this.mediaType = exchange.headerNames(HttpHeader.ACCEPT, MediaTypes.COMPACT_ARROW)
                ? MediaTypes.COMPACT_ARROW
                : exchange.headerNames(HttpHeader.ACCEPT, MediaTypes.ARROW) ? MediaTypes.ARROW : MediaTypes.JSON_LINES;
    }

    /** The listing takes its sources from {@link #scan}. */
    void send(ListingSource listing) {
        if (mediaType.equals(MediaTypes.JSON_LINES)) {
            ListingReply.send(exchange, mediaType, listing);
        } else {
            // Arrow's readers take a stream that stops between two messages for a whole one.
            ListingReply.sendSpooled(exchange, mediaType, listing, disk);
        }
    }

    ListingSource.Source scan(Table table, View view, @Nullable String where, TableDefinition columns, KeyRange range) {
        exchange.setHeader("Ledgerline-Version", view.version());
        exchange.setHeader("Ledgerline-Schema-Id", view.definition().schemaId());
        StatsColumns chosen =
                statsColumns == null ? StatsColumns.of(stats) : StatsColumns.named(statsColumns, view.definition());
        // An earlier client finds an Arrow plan's columns by their places.
        if (view.mayHaveChecksums()
                && (mediaType.equals(MediaTypes.JSON_LINES) || ClientFeatures.knows(exchange, EntryChecksum.FEATURE))) {
            chosen = chosen.withChecksums();
        }
        PlanFormat format =
                switch (mediaType) {
                    case MediaTypes.COMPACT_ARROW ->
                        PlanFormat.compactArrow(view.definition(), view.version(), chosen, view.imported());
                    case MediaTypes.ARROW ->
                        PlanFormat.arrow(view.definition(), view.version(), chosen, view.imported());
                    default -> PlanFormat.jsonLines(view.definition(), view.version(), chosen, view.imported());
                };
        ClientFeatures.requireNoUnknownPadding(exchange, view.definition());
        boolean knowsVectors = ClientFeatures.knowsVectors(exchange);
        if (!knowsVectors && view.definition().writesDeletionVectors()) {
            throw DeletionVector.unknownToReader();
        }
        PlanFormat allowed = knowsVectors ? format : new WithoutVectors(format);
        return ScanSource.open(
                table,
                planner.parse(where, columns),
                condition -> planner.scan(candidates(table, view, condition, range), condition, range, allowed));
    }

    private List<MaskedRun> candidates(Table table, View view, Condition condition, KeyRange range) {
        if (condition.keySets().isEmpty()) {
            return view.files();
        }
        NarrowedFiles narrowed = table.keySets().narrow(view.files(), condition, range);
        exchange.own(narrowed);
        return narrowed.files();
    }
}
