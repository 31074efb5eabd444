package dev.ledgerline.server.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvroFilesTest {
    private static final Schema SCHEMA = new Schema.Parser().parse("""
            {"type":"record","name":"entry","fields":[
              {"name":"path","type":"string"},
              {"name":"counts","type":{"type":"array","items":"long"},"default":[1,2]},
              {"name":"next","type":["null","entry"],"default":null}]}""");

    /** 64 Mi, which is enough to be noticed and too little to end the test's own process. */
    private static final byte[] FALSE_LENGTH = {-128, -128, -128, 64};

    private Path file;
    private Store store;

    @BeforeEach
    void open(@TempDir Path folder) {
        file = folder.resolve("list.avro");
        store = Stores.open(folder.toString());
    }

    @Test
    void noFalseLengthIsAllocated() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        GenericRecord entry = entry("a.parquet").build();
        byte[] whole = encode(CodecFactory.nullCodec(), entry);
        assertThat(read(whole)).hasToString(List.of(entry).toString());

        for (int at = 0; at + FALSE_LENGTH.length <= whole.length; at++) {
            byte[] damaged = whole.clone();
            System.arraycopy(FALSE_LENGTH, 0, damaged, at, FALSE_LENGTH.length);
            long before = threads.getCurrentThreadAllocatedBytes();
            try {
                read(damaged);
            } catch (LedgerlineException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_REQUEST);
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                    .as("damage at %d", at)
                    .isLessThan(16 << 20);
        }
    }

    @Test
    void aSmallFileThatInflatesToAHugeOrDeepRecordIsRefused() throws IOException {
        GenericRecord deep = entry("").build();
        for (int i = 0; i < 100; i++) {
            deep = entry("").set("next", deep).build();
        }
        for (GenericRecord record : List.of(entry("x".repeat(8 << 20)).build(), deep)) {
            byte[] small = encode(CodecFactory.deflateCodec(1), record);

            assertThatThrownBy(() -> read(small)).hasMessageContaining("cannot be read as a manifest");
        }
    }

    private static GenericRecordBuilder entry(String path) {
        return new GenericRecordBuilder(SCHEMA).set("path", path);
    }

    private static byte[] encode(CodecFactory codec, GenericRecord record) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(SCHEMA))) {
            out.setCodec(codec).create(SCHEMA, bytes, new byte[16]).append(record);
        }
        return bytes.toByteArray();
    }

    private List<GenericRecord> read(byte[] content) throws IOException {
        Files.write(file, content);
        List<GenericRecord> records = new ArrayList<>();
        AvroFiles.forEach(store, "list.avro", content.length, records::add);
        return records;
    }
}
