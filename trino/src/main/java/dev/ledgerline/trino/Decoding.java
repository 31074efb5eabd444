package dev.ledgerline.trino;

import io.trino.parquet.Field;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.Type;
import org.jspecify.annotations.Nullable;

/**
 * How one field of a file becomes values of the table's type.
 *
 * @param field what Trino's reader is asked for
 * @param type the table's
 * @param conversion null if the reader gives that type itself
 */
record Decoding(Field field, Type type, @Nullable Conversion conversion) {
    /** Appends a value that is not null. */
    interface Conversion {
        void append(Block read, int position, BlockBuilder into);
    }

    boolean isDirect() {
        return conversion == null;
    }

    Block convert(Block read) {
        if (isDirect()) {
            return read;
        }
        BlockBuilder values = type.createBlockBuilder(null, read.getPositionCount());
        appendAll(read, values);
        return values.build();
    }

    void appendAll(Block read, BlockBuilder into) {
        for (int position = 0; position < read.getPositionCount(); position++) {
            append(read, position, into);
        }
    }

    void append(Block read, int position, BlockBuilder into) {
        if (read.isNull(position)) {
            into.appendNull();
        } else if (conversion == null) {
            into.append(read.getUnderlyingValueBlock(), read.getUnderlyingValuePosition(position));
        } else {
            conversion.append(read, position, into);
        }
    }
}
