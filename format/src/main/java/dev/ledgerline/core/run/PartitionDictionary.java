package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.VectorDecoder;
import dev.ledgerline.core.run.codec.VectorEncoder;

/** The distinct partition values of a part's rows, as the text that was committed. */
record PartitionDictionary(BytesVector texts) implements Retained {
    @Override
    public long retainedBytes() {
        return texts.retainedBytes();
    }

    void writeTo(VectorEncoder encoder, ByteSink out) {
        out.writeVarint(texts.size);
        encoder.writeAll(texts, texts.size, out);
    }

    static PartitionDictionary readFrom(ByteSource in, int rows) {
        return new PartitionDictionary((BytesVector) new VectorDecoder().readAll(in, Kind.BYTES, in.readCount(rows)));
    }
}
