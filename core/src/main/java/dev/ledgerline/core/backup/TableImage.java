package dev.ledgerline.core.backup;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Features;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.VersionRange;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table, without its history or its upkeep.
 *
 * @param keys with {@code receipts}, the idempotency keys of this version and earlier ones
 * @param sameColumns the versions that had this one's columns. Null in format 3
 */
record TableImage(
        @Tag("f") Features features,
        @Tag("i") String tableId,
        @Tag("v") long version,
        @Tag("t") long timeMillis,
        @Tag("d") TableDefinition definition,
        @Tag("e") Map<String, Entry.Epoch> epochs,
        @Tag("l") Snapshot files,
        @Tag("k") List<DatedRun> keys,
        @Tag("r") List<Receipt> receipts,
        @Tag("c") @Nullable List<VersionRange> sameColumns) {
    TableImage {
        // A copy is a write: it would lose what an unknown feature keeps elsewhere.
        features.requireWritable();
    }

    static TableImage of(TableState state) {
        Layout layout = state.layout();
        return new TableImage(
                state.features(),
                state.id(),
                state.version(),
                state.timeMillis(),
                state.definition(),
                state.epochs(),
                layout.files(),
                layout.keys(),
                layout.receipts(),
                state.versionsWithSameColumns());
    }

    List<VersionRange> versionsWithSameColumns() {
        return sameColumns != null
                ? sameColumns
                : List.of(new VersionRange(definition.revision() == 0 ? 0 : version, version));
    }

    /** The groups of runs of which a recovery makes one run each. */
    List<List<LiveRun>> windows() {
        return CompactionPolicy.windows(files.runs(), LiveRun::liveWeight, CompactionPolicy.largestRunWeight(files));
    }

    /** The runs that it names and does not carry. */
    List<RunRef> storedRuns() {
        return Stream.concat(files.refs().stream(), DatedRun.refs(keys).stream())
                .filter(run -> !run.isInline())
                .toList();
    }

    List<DeadRows.Saved> storedBitmaps() {
        return files.runs().stream()
                .flatMap(run -> Stream.ofNullable(run.dead().saved()))
                .toList();
    }
}
