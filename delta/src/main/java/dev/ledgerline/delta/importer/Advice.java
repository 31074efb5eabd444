package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.View;
import dev.ledgerline.delta.log.LiveFiles;
import dev.ledgerline.delta.log.Workers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Suggests key columns and upkeep for a table that has just been imported, by a sample of its entries. */
public final class Advice {
    private static final int SAMPLE_FILES = 1_000;
    private static final int MOST_KEYS = 3;

    /** Only a name that a shell and the option both take as it is. */
    private static final Pattern IDENTIFIER =
            Pattern.compile("(?i:(\\w*_)?(id|uuid|guid|key|number|no))|\\w*[a-z0-9](Id|ID|Key|Number)");

    private final TableDefinition table;
    private final List<Leaf> candidates;
    private final int[] filesPerValue;
    private int files;
    private int smallFiles;

    private Advice(TableDefinition table, List<String> identifiers) {
        this.table = table;
        candidates = table.leaves().stream()
                .filter(leaf -> leaf.path().size() == 1
                        && leaf.type().canBeKey()
                        && !table.partitionBy().contains(leaf.name()))
                .filter(leaf -> IDENTIFIER.matcher(leaf.name()).matches()
                        || (identifiers.contains(leaf.name()) && leaf.name().matches("\\w+")))
                .sorted(Comparator.comparing(leaf -> !identifiers.contains(leaf.name())))
                .toList();
        filesPerValue = new int[candidates.size()];
    }

    /**
     * Whole lines.
     *
     * @param identifiers the columns that the source says identify a row
     */
    public static String of(Store store, String name, List<String> identifiers, Resources resources) {
        try (Ledger ledger = Ledger.embedded(store, resources)) {
            View view = ledger.table(name).read(At.newest());
            Advice advice = new Advice(view.definition(), identifiers);
            view.files().stream()
                    .max(Comparator.comparingInt(MaskedRun::liveRows))
                    .ifPresent(run -> new LiveFiles(view.definition(), new Workers(resources).bytesEach())
                            .forEachBatch(
                                    run, 0, Math.min(SAMPLE_FILES, run.run().rows()), advice::look));
            return advice.text(name);
        }
    }

    private void look(RowBatch batch) {
        UpkeepSettings upkeep = table.upkeep();
        for (int row = 0; row < batch.rows(); row++) {
            files++;
            smallFiles += upkeep.isSmall(batch.sizes().get(row)) ? 1 : 0;
        }
        for (int i = 0; i < candidates.size() && batch.rows() > 0; i++) {
            filesPerValue[i] = Math.max(filesPerValue[i], overlapping(batch, candidates.get(i)));
        }
    }

    /** How many files' bounds do not rule out the range of the middle one. */
    private static int overlapping(RowBatch batch, Leaf leaf) {
        var kind = ValueCodec.of(leaf.type()).kind();
        var minima = batch.vector(StreamId.min(leaf.ordinal(), kind));
        var maxima = batch.vector(StreamId.max(leaf.ordinal(), kind));
        int middle = batch.rows() / 2;
        return (int) IntStream.range(0, batch.rows())
                .filter(row -> !IntStream.of(row, middle)
                                .allMatch(each -> minima.isPresent(each) && maxima.isPresent(each))
                        || (minima.compare(row, maxima, middle) <= 0 && maxima.compare(row, minima, middle) >= 0))
                .count();
    }

    private String text(String name) {
        List<String> keys = new ArrayList<>();
        for (int i = 0; i < candidates.size() && keys.size() < MOST_KEYS; i++) {
            if (filesPerValue[i] > 1) {
                keys.add(candidates.get(i).name());
            }
        }
        String ofKeys = keys.isEmpty()
                ? "If you look rows up by a column whose values are scattered over the files, add --key-columns COLUMN."
                : "The files' bounds overlap in " + String.join(", ", keys)
                        + ", so without keys a look-up reads many files. Keep those that you look rows up by.";
        return String.format(
                Locale.ROOT,
                """
                Suggested, once no further import is to come. It needs a worker:
                  ledgerline alter %s --upkeep auto%s
                Upkeep packs small files (%,d of %,d sampled) and vacuums. %s
                """,
                name,
                keys.isEmpty() ? "" : " --key-columns " + String.join(",", keys),
                smallFiles,
                files,
                ofKeys);
    }
}
