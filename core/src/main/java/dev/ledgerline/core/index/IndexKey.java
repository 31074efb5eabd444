package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.RunId;

/** Names an index. Runs never change and their ids are random, so no index can be stale, or another table's. */
record IndexKey(RunId run, int firstRow, FacetStreams streams) {
    static IndexKey of(Section section, FacetStreams streams) {
        return new IndexKey(section.run().ref().id(), section.firstRow(), streams);
    }
}
