package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FileBytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;

/** Iceberg's manifests and their lists are Avro files. */
final class AvroFiles {
    /** The fast reader compiles each schema, which takes longer than reading a few entries. */
    private static final GenericData DATA = new GenericData().setFastReaderEnabled(false);

    private AvroFiles() {}

    static byte[] write(Schema schema, List<GenericRecord> records) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            // PyIceberg cannot read a file that names no codec.
            out.setCodec(CodecFactory.nullCodec()).create(schema, bytes);
            for (GenericRecord record : records) {
                out.append(record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Holds one block at a time. A record that lacks a field or a type that {@code reader} expects is a bad request. */
    static void forEach(Store folder, String path, long size, Consumer<GenericRecord> reader) {
        FileBytes file = FileBytes.of(folder, path, size);
        if (size <= 0 || size > Integer.MAX_VALUE) {
            throw LedgerlineException.badRequest(file.name() + " is missing, empty or too long. Nothing was written.");
        }
        try (DataFileStream<GenericRecord> records =
                new DataFileStream<>(file.stream(), new GenericDatumReader<>(null, null, DATA))) {
            records.forEach(reader);
        } catch (IOException | AvroRuntimeException | ClassCastException | CorruptException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    file.name() + " cannot be read as a manifest or their list (" + e.getMessage()
                            + "). Nothing was written.",
                    e);
        } finally {
            folder.distrust(path);
        }
    }

    static Object required(GenericRecord record, String field) {
        Object value = record.get(field);
        if (value == null) {
            throw new AvroRuntimeException(field + " is null");
        }
        return value;
    }

    static long number(GenericRecord record, String field) {
        return ((Number) required(record, field)).longValue();
    }
}
