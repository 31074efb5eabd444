package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.model.Arrivals;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.parts.Timing;
import dev.ledgerline.bench.synth.Crew;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Period;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.disk.Resources;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "synth",
        description = {
            "Write a synthetic shipment table straight into a store, with 20 days of history that end now.",
            "It names data files but creates none. At 40 columns it takes about 450 bytes for each live file."
        })
public final class SynthCommand extends ReportingCommand {
    @Parameters(paramLabel = "TABLE", description = "The new table's name.")
    private String table = "";

    @Mixin
    private StoreOption store = new StoreOption();

    @Option(
            names = "--files",
            paramLabel = "N",
            required = true,
            converter = Count.class,
            description = "Live files, such as 60M.")
    private long files;

    @Mixin
    private ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--retention",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "Longer than the history, so that no removal record has expired (default: 60d).")
    private Duration retention = Synthesizer.RETENTION;

    @Option(
            names = "--used-columns",
            paramLabel = "COLUMNS",
            description =
                    "Those that plans have been using, whose indexes are stored too; '' for none (default: those that bench asks for).")
    private @Nullable String usedColumns;

    @Option(names = "--shard", paramLabel = "I", description = "This process, from 0 (default: 0).")
    private int shard;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "How many write the table together, all with the same options (default: 1).")
    private int shards = 1;

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Override
    public Integer call() {
        TableSpec spec = shape.spec(files);
        Crew crew = new Crew(shard, shards);
        if (retention.toDays() <= Arrivals.DAYS) {
            throw LedgerlineException.badRequest("--retention must cover the " + Arrivals.DAYS
                    + " days of history. Shorten it afterwards with `alter`.");
        }
        List<String> used = usedColumns == null
                ? Synthesizer.queriedColumns(spec)
                : usedColumns.isEmpty() ? List.of() : ColumnNames.of(List.of(usedColumns));
        try (Resources resources = local.open()) {
            double seconds = Timing.seconds(
                    () -> Synthesizer.write(spec, used, crew, store.location(), table, retention, resources));
            if (!crew.commits()) {
                Lines.print(out(), "Wrote this shard's part of %s, in %.1f s", table, seconds);
                return 0;
            }
            Lines.print(
                    out(),
                    "Wrote %s: %,d live files and %,d removal records at version %d, in %.1f s",
                    table,
                    spec.files(),
                    spec.removed(),
                    new Windows(spec).lastVersion(),
                    seconds);
        }
        return 0;
    }
}
