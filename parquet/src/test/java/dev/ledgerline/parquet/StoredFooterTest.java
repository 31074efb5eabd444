package dev.ledgerline.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredFooterTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 4_000})
    void theSchemaAndTheCountAreFoundWhateverSizeWasCommitted(int columns) throws IOException {
        byte[] file = file(columns);
        for (long size : new long[] {file.length, 0, 20, file.length + 1L, Long.MAX_VALUE}) {
            StoredFooter footer = read(file, size);
            assertThat(footer.records()).isEqualTo(5_000_000_000L);
            assertThat(footer.schema())
                    .hasSize(columns + 1)
                    .last()
                    .isEqualTo(new SchemaElement("c" + columns).setField_id(columns));
            assertThat(footer.origin()).isEqualTo(new Origin(false, true, true, true, null));
        }
    }

    @Test
    void aSchemaThatIsTooLongToCheckIsRefused() throws IOException {
        byte[] file = file(40_000);
        assertThatThrownBy(() -> read(file, file.length)).hasMessageContaining("over 256 KiB");
    }

    @Test
    void aDamagedFooterIsLeftForTheClientToReport() throws IOException {
        byte[] whole = file(8);
        Random random = new Random(1);
        int unreadable = 0;
        for (int round = 0; round < 3_000; round++) {
            byte[] file = whole.clone();
            int from = random.nextInt(file.length);
            Arrays.fill(file, from, Math.min(file.length, from + 1 + random.nextInt(5)), (byte) random.nextInt());
            unreadable += read(file, file.length) == null ? 1 : 0;
        }
        assertThat(unreadable).isPositive();
        assertThat(StoredFooter.of(Stores.open(folder.toString()), "absent", 100, 100))
                .isNull();
    }

    private StoredFooter read(byte[] file, long statedSize) throws IOException {
        Files.write(folder.resolve("file"), file);
        Store store = Stores.open(folder.toString());
        return StoredFooter.of(store, "file", statedSize, StoredFooter.SMALL_SCHEMA_BYTES);
    }

    private static byte[] file(int columns) throws IOException {
        List<SchemaElement> schema = new ArrayList<>(List.of(new SchemaElement("row").setNum_children(columns)));
        for (int id = 1; id <= columns; id++) {
            schema.add(new SchemaElement("c" + id).setField_id(id));
        }
        List<KeyValue> metadata = List.of(
                new KeyValue("long").setValue("x".repeat(columns == 4_000 ? 3 << 20 : 1)),
                new KeyValue("org.apache.spark.version").setValue("2.4.8"));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, schema, 5_000_000_000L, List.of())
                        .setKey_value_metadata(metadata)
                        .setCreated_by("parquet-cpp version 1.5.1-SNAPSHOT"),
                footer);
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(footer.size() + 12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(magic)
                .put(footer.toByteArray())
                .putInt(footer.size())
                .put(magic)
                .array();
    }
}
