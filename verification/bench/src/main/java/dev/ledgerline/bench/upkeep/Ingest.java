package dev.ledgerline.bench.upkeep;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.bench.rows.Shipments;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.FooterStatistics;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stores small files and commits them, as a fleet of writers would. Thread-safe. */
final class Ingest {
    static final int FILES_PER_COMMIT = 10;
    private static final int ROWS_PER_COMMIT = FILES_PER_COMMIT * Events.ROWS_PER_FILE;
    private static final Pattern NAME = Pattern.compile("day=\\d+/in-(\\d+)\\.parquet");

    private final TableClient table;
    private final TableDefinition definition;
    private final TableFolder folder;
    private final Model model;
    private final List<Long> acknowledged = Collections.synchronizedList(new ArrayList<>());

    Ingest(TableClient table, TableFolder folder, Model model) {
        this.table = table;
        this.definition = table.describe().definition();
        this.folder = folder;
        this.model = model;
    }

    /** The rows of a file, if it is one of these. */
    static Optional<Digest> rowsOf(String path) {
        Matcher name = NAME.matcher(path);
        return name.matches()
                ? Optional.of(Digest.ofNew(Long.parseLong(name.group(1)), Events.ROWS_PER_FILE))
                : Optional.empty();
    }

    /** Writes the files of that commit into scratch space. */
    List<LocalFile> write(Engine engine, long number) {
        long first = number * ROWS_PER_COMMIT;
        String rows = engine.keep(Events.select(Events.range(first, ROWS_PER_COMMIT), 0));
        List<LocalFile> files = new ArrayList<>();
        for (long event = first; event < first + ROWS_PER_COMMIT; event += Events.ROWS_PER_FILE) {
            Path path = Shipments.save(
                    engine,
                    "FROM %s WHERE event_id >= %s AND event_id < %s"
                            .formatted(rows, event, event + Events.ROWS_PER_FILE),
                    "parquet");
            String day = Long.toString(Events.dayOf(event));
            DataFile entry = DataFile.of(
                            "day=" + day + "/in-" + event + ".parquet",
                            path.toFile().length())
                    .withModificationTime(System.currentTimeMillis())
                    .withPartitionValues(Map.of("day", day))
                    .withStats(FooterStatistics.of(definition)
                            .read(List.of(path), List.of(path.toString()))
                            .get(0)
                            .statistics()
                            .toJson());
            files.add(new LocalFile(entry, path));
        }
        engine.execute("DROP TABLE " + rows);
        return files;
    }

    /** Returns how many seconds the commit took, once its files were stored. */
    double commit(long number, List<LocalFile> files) {
        folder.publish(files);
        long began = System.nanoTime();
        long version = table.commit(Actions.of(LocalFile.entries(files), List.of()));
        double seconds = (System.nanoTime() - began) / 1e9;
        model.appended(version, Digest.ofNew(number * ROWS_PER_COMMIT, ROWS_PER_COMMIT));
        acknowledged.add(number);
        return seconds;
    }

    /** An event whose commit has been acknowledged, on average that many commits ago. There must be one. */
    long recentEvent(Random random, double meanCommits) {
        int count = acknowledged.size();
        int back = (int) Math.min(count - 1, random.nextExponential() * meanCommits);
        return acknowledged.get(count - 1 - back) * ROWS_PER_COMMIT + random.nextInt(ROWS_PER_COMMIT);
    }
}
