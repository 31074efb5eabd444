package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.interval.PackedIntervals;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.ByteSource;
import java.util.BitSet;

/**
 * What the ids of a partition column in an index's leaves stand for: 0 for null, and from 1 on these values.
 *
 * @param values none if there were too many, so that the ids mean nothing
 */
record PartitionColumn(int streamCode, boolean hasByteKeys, PackedIntervals values) {
    static final int MOST_VALUES = 4096;
    static final int MOST_COLUMNS = 4;

    static PartitionColumn readFrom(ByteSource in) {
        int streamCode = in.readCount(Integer.MAX_VALUE);
        boolean byteKeys = in.readByte() != 0;
        return new PartitionColumn(
                streamCode, byteKeys, PackedIntervals.create(byteKeys).open(in, in.readCount(MOST_VALUES)));
    }

    boolean canJudge(Filter term) {
        StreamId stream = term.partition();
        return stream != null
                && stream.code() == streamCode
                && values.size() > 0
                && (term.wantsNullPartition() || term.streams().hasByteKeys() == hasByteKeys);
    }

    BitSet idsThatPass(Filter term) {
        BitSet ids = new BitSet();
        if (term.wantsNullPartition()) {
            ids.set(0);
        } else {
            int[] passed = new int[values.size()];
            for (int i = values.select(term.sieve(), passed) - 1; i >= 0; i--) {
                ids.set(1 + passed[i]);
            }
        }
        return ids;
    }
}
