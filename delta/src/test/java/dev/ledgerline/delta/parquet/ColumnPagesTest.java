package dev.ledgerline.delta.parquet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.Test;

class ColumnPagesTest {
    @Test
    void aFalseLengthInAPagesHeaderIsRefusedBeforeItIsAllocated() {
        // The header of a data page, its statistics, and their maximum of 64 MiB.
        byte[] page = {0x5C, 0x5C, 0x18, -128, -128, -128, 32, 0, 0, 0};
        MemoryStore store = new MemoryStore();
        store.create("a", ByteBuffer.wrap(page));
        ColumnChunkMetaData chunk = ColumnChunkMetaData.get(
                ColumnPath.get("n"),
                Types.optional(PrimitiveTypeName.INT64).named("n"),
                CompressionCodecName.UNCOMPRESSED,
                null,
                Set.of(),
                null,
                0,
                0,
                1,
                page.length,
                page.length);

        assertThatThrownBy(new ColumnPages(chunk, StoreInput.of(store, "a", 0, page.length))::readPage)
                .hasMessageContaining("longer than what holds it");
    }
}
