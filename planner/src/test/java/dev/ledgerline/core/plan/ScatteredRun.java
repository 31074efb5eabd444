package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import java.util.List;
import java.util.Random;
import org.roaringbitmap.RoaringBitmap;

/**
 * A run whose ids are unrelated to its paths. Most files are narrow; one in a thousand is wide, and a few have no
 * bounds. The column {@code url} holds the same ids as text, after one of a few long prefixes.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ScatteredRun(MaskedRun run, long[] lows, long[] highs) {
    static final TableDefinition TABLE = PlannerFixture.table(List.of(), "id long", "url string");
    static final long IDS = 100_000_000;

    static ScatteredRun write(Runs runs, int rows, long seed) {
        Random random = new Random(seed);
        long[] lows = new long[rows];
        long[] highs = new long[rows];
        RowBatch batch = new RowBatch();
        try (RunWriter writer = runs.writer(1, 0, Use.MAINTENANCE)) {
            for (int row = 0; row < rows; row++) {
                boolean missing = random.nextInt(50_000) == 0;
                lows[row] = missing ? 0 : random.nextLong(IDS);
                long width = random.nextLong(random.nextInt(1000) == 0 ? IDS / 10 : 200);
                highs[row] = missing ? Long.MAX_VALUE : Math.min(IDS - 1, lows[row] + width);
                int at = batch.addEntry((1_000_000_000L + 400L * row + seed) + ".parquet", 1, 0);
                if (!missing) {
                    batch.longs(StreamId.min(0, Kind.LONG)).set(at, lows[row]);
                    batch.longs(StreamId.max(0, Kind.LONG)).set(at, highs[row]);
                    batch.bytes(StreamId.min(1, Kind.BYTES))
                            .set(at, url(lows[row]).getBytes(UTF_8));
                    batch.bytes(StreamId.max(1, Kind.BYTES))
                            .set(at, url(highs[row]).getBytes(UTF_8));
                }
                // An odd size, so that blocks and parts straddle the ends of sections.
                if (batch.rows() == 30_001 || row == rows - 1) {
                    writer.append(batch);
                    batch.clear();
                }
            }
            return new ScatteredRun(MaskedRun.whole(runs.open(writer.finish())), lows, highs);
        }
    }

    static String url(long id) {
        return id * 3 / IDS + "/depot/parcels/" + (IDS + id);
    }

    RoaringBitmap rowsOverlapping(long from, long to) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int row = 0; row < lows.length; row++) {
            if (lows[row] <= to && highs[row] >= from) {
                rows.add(row);
            }
        }
        return rows;
    }
}
