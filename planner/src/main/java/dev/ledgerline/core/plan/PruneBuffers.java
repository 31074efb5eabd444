package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.IndexReader;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.ZoneJudge;
import dev.ledgerline.core.memory.Cache;

/** The buffers with which one thread prunes. They are lent for a section at a time, so that plans allocate none. */
final class PruneBuffers {
    ZoneJudge zones = new ZoneJudge();
    final IndexReader index;
    final int[] rows = new int[FacetReader.MOST_BLOCK_ROWS];
    FacetReader blocks = new FacetReader();

    PruneBuffers(Cache cache) {
        index = new IndexReader(cache);
    }
}
