package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.core.run.codec.ByteSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;

/** Gathers records that are encoded already. Deflate is the one compression that every engine has. */
final class AvroFile {
    /** Doubled four times, it is still below the half of a region at which the collector treats an array as huge. */
    private static final int FIRST_BYTES = 30 << 10;

    private final Content bytes = new Content();
    private final DataFileWriter<Object> file;

    private static final class Content extends ByteArrayOutputStream {
        Content() {
            super(FIRST_BYTES);
        }

        ByteBuffer view() {
            return ByteBuffer.wrap(buf, 0, count);
        }
    }

    AvroFile(Schema schema, Map<String, String> header) {
        file = new DataFileWriter<>(new GenericDatumWriter<>(schema)).setCodec(CodecFactory.deflateCodec(1));
        header.forEach(file::setMeta);
        try {
            file.create(schema, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empties {@code record}. */
    void append(ByteSink record) {
        try {
            file.appendEncoded(ByteBuffer.wrap(record.bytes, 0, record.size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        record.size = 0;
    }

    /** Without the block that is being filled. */
    int bytesSoFar() {
        return bytes.size();
    }

    ByteBuffer finish() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.view();
    }
}
