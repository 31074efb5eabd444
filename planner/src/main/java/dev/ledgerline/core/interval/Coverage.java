package dev.ledgerline.core.interval;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;

/** How far past a stored maximum the values may reach, given that writers cut maxima short. */
enum Coverage implements Contradictions.Reach {
    EXACT,
    /** A timestamp on a whole millisecond covers all of that millisecond. */
    MILLISECOND,
    /** Text of 32 characters or more covers all text that starts with it. */
    PREFIX,
    /** For the highest of many timestamp maxima: a lower one may lie on the start of its millisecond. */
    MILLISECOND_OF_ANY,
    /** For the highest of many text maxima: a lower one may be any long prefix of it. */
    PREFIX_OF_ANY;

    static final int CUT_CHARACTERS = 32;
    static final int MICROS_PER_MILLISECOND = 1000;

    static Coverage ofMaximum(DataType type) {
        if (type == DataType.Primitive.TIMESTAMP || type == DataType.Primitive.TIMESTAMP_NTZ) {
            return MILLISECOND;
        }
        return type == DataType.Primitive.STRING || type == DataType.Primitive.BINARY ? PREFIX : EXACT;
    }

    /** The coverage of a zone's highest maximum that includes what any maximum in the zone covers. */
    Coverage ofZone() {
        return this == MILLISECOND ? MILLISECOND_OF_ANY : this == PREFIX ? PREFIX_OF_ANY : this;
    }

    /** The greatest timestamp, or other number, that {@code maximum} covers. */
    long widen(long maximum) {
        if (this == EXACT) {
            return maximum;
        }
        int micros = Math.floorMod(maximum, MICROS_PER_MILLISECOND);
        long rest = micros == 0 || this == MILLISECOND_OF_ANY ? MICROS_PER_MILLISECOND - 1 - micros : 0;
        return maximum > Long.MAX_VALUE - rest ? Long.MAX_VALUE : maximum + rest;
    }

    @Override
    public boolean covers(Vector maximums, Vector minimums, int row) {
        if (maximums instanceof BytesVector texts) {
            int bytes = coveringBytes(texts.data(), texts.start(row), texts.length(row));
            BytesVector lows = (BytesVector) minimums;
            return bytes >= 0
                    && lows.length(row) >= bytes
                    && texts.compare(row, lows.data(), lows.start(row), bytes) == 0;
        }
        return maximums instanceof LongVector numbers && widen(numbers.get(row)) >= ((LongVector) minimums).get(row);
    }

    /** No lower maximum covers {@code key}. */
    long leastReaching(long key) {
        return this == EXACT ? key : Math.max(key, Long.MIN_VALUE + MICROS_PER_MILLISECOND) - MICROS_PER_MILLISECOND;
    }

    /** How many bytes of a text maximum are a prefix that covers whatever follows it, or -1 if it is exact. */
    int coveringBytes(byte[] text, int start, int length) {
        if (this == EXACT || length < CUT_CHARACTERS) {
            return -1;
        }
        if (this == PREFIX_OF_ANY) {
            return CUT_CHARACTERS;
        }
        int characters = 0;
        for (int at = start; at < start + length && characters < CUT_CHARACTERS; at++) {
            characters += (text[at] & 0xC0) == 0x80 ? 0 : 1;
        }
        return characters == CUT_CHARACTERS ? length : -1;
    }
}
