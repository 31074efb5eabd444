package dev.ledgerline.bench.command;

import dev.ledgerline.bench.model.Ids;
import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.Schema;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.synth.Synthesizer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a synthetic table looks like, besides its number of files. */
public final class ShapeOptions {
    @Option(
            names = "--removed",
            paramLabel = "N",
            converter = Count.class,
            description = "Removal records, which may outnumber the files (default: 35%% of the files).")
    private @Nullable Long removed;

    @Option(
            names = "--dead-rows",
            paramLabel = "N",
            converter = Count.class,
            description = "Removed files that still lie in runs (default: all, up to 35%% of the files).")
    private @Nullable Long deadRows;

    @Option(names = "--layout", description = "How paths look: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Layout layout = Layout.DATED;

    @Option(
            names = "--schema",
            description = "The columns' names and types: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Schema schema = Schema.SHIPMENTS;

    @Option(
            names = "--ids",
            description =
                    "A narrow range of shipment_id in each file, or 100 scattered ids as its keys: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Ids ids = Ids.NARROW;

    @Option(names = "--columns", paramLabel = "N", description = "Columns with statistics (default: ${DEFAULT-VALUE}).")
    private int columns = 40;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Decides every path and statistic (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    public TableSpec spec(long files) {
        long usual = TableSpec.usualRemoved(files);
        long records = removed == null ? usual : removed;
        long dead = deadRows == null ? Math.min(records, usual) : deadRows;
        return new TableSpec(files, records, dead, layout, columns, seed, Synthesizer.runRows(files), schema, false)
                .withIds(ids);
    }
}
