package dev.ledgerline.core.plan.encode;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.core.action.RowSizes;
import java.nio.ByteBuffer;

/** A plan for a reader that does not know deletion vectors. It fails at the first file that has one. */
public record WithoutVectors(PlanFormat format) implements PlanFormat {
    @Override
    public ByteBuffer header() {
        return format.header();
    }

    @Override
    public Encoder newEncoder() {
        Encoder encoder = format.newEncoder();
        return files -> {
            if (files.hasVectors()) {
                throw DeletionVector.unknownToReader();
            }
            return encoder.encode(files);
        };
    }

    @Override
    public ByteBuffer trailer(long files) {
        return format.trailer(files);
    }

    @Override
    public RowSizes sizes() {
        return format.sizes();
    }
}
