package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunId;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Some rows of one run. A position always names its run, because compaction moves rows between runs. */
public record Rows(@Tag("i") RunId run, @Tag("r") RoaringBitmap rows) {
    public static long count(List<Rows> all) {
        return all.stream().mapToLong(some -> some.rows.getLongCardinality()).sum();
    }
}
