package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FileBytes;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.input.BoundedInputStream;

/** Iceberg's manifests and their lists are Avro files. */
final class AvroFiles {
    private AvroFiles() {}

    static byte[] write(Schema schema, List<GenericRecord> records) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            out.setCodec(CodecFactory.deflateCodec(1)).create(schema, bytes);
            for (GenericRecord record : records) {
                out.append(record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Holds one record at a time. A record that lacks a field or a type that {@code reader} expects is a bad request. */
    static void forEach(Store folder, String path, long size, Consumer<GenericRecord> reader) {
        FileBytes file = FileBytes.of(folder, path, size);
        if (size <= 0 || size > Integer.MAX_VALUE) {
            throw LedgerlineException.badRequest(file.name() + " is missing, empty or too long. Nothing was written.");
        }
        try {
            read(file.stream(), reader);
        } catch (IOException | AvroRuntimeException | ClassCastException | CorruptException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    file.name() + " cannot be read as a manifest or their list ("
                            + Objects.requireNonNullElse(e.getMessage(), "it is cut short") + "). Nothing was written.",
                    e);
        } finally {
            folder.distrust(path);
        }
    }

    private static void read(InputStream in, Consumer<GenericRecord> reader) throws IOException {
        expect(in, DataFileConstants.MAGIC);
        Map<String, String> header =
                new AvroValues(in).metadata(Set.of(DataFileConstants.SCHEMA, DataFileConstants.CODEC));
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(header.getOrDefault(DataFileConstants.SCHEMA, "{}"));
        String codec = header.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
        boolean isDeflated = codec.equals(DataFileConstants.DEFLATE_CODEC);
        if (schema.getType() != Schema.Type.RECORD || !(isDeflated || codec.equals(DataFileConstants.NULL_CODEC))) {
            throw new IOException("it must hold records, either plain or deflated");
        }
        byte[] sync = in.readNBytes(DataFileConstants.SYNC_SIZE);
        Inflater inflater = new Inflater(true);
        try {
            while (in.available() > 0) {
                AvroValues frame = new AvroValues(in);
                long records = frame.length();
                InputStream stored = BoundedInputStream.builder()
                        .setInputStream(in)
                        .setMaxCount(frame.length())
                        .get();
                inflater.reset();
                InputStream block =
                        new BufferedInputStream(isDeflated ? new InflaterInputStream(stored, inflater) : stored);
                for (long i = 0; i < records; i++) {
                    reader.accept((GenericRecord) Objects.requireNonNull(new AvroValues(block).read(schema)));
                }
                if (block.read() >= 0) {
                    throw new IOException("a block has more records than it states");
                }
                // Some writers leave part of zlib's checksum there.
                stored.transferTo(OutputStream.nullOutputStream());
                expect(in, sync);
            }
        } finally {
            inflater.end();
        }
    }

    private static void expect(InputStream in, byte[] marker) throws IOException {
        if (!Arrays.equals(in.readNBytes(marker.length), marker)) {
            throw new IOException("a marker is missing");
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
