package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Retained;

/** Where one stream's blocks lie in a part without tiles, and their bounds. A block in which no row has a value is not stored. */
record BlockDirectory(Bounds bounds, Extents blocks) implements Retained {
    @Override
    public long retainedBytes() {
        return bounds.retainedBytes() + blocks.retainedBytes();
    }

    static BlockDirectory readFrom(ByteSource in, Kind kind, int blockCount) {
        return new BlockDirectory(Bounds.readFrom(in, kind, blockCount), Extents.readFrom(in, blockCount));
    }
}
