package dev.ledgerline.server.iceberg;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DeflateCodec;

/** Avro's deflate. The library's own leaves 256 KiB of native memory for each file to the collector, which does not see it. */
public final class AvroDeflate extends CodecFactory {
    @Override
    protected Codec createInstance() {
        return new DeflateCodec(Deflater.BEST_SPEED) {
            @Override
            public ByteBuffer compress(ByteBuffer block) throws IOException {
                ByteArrayOutputStream compressed = new ByteArrayOutputStream();
                Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
                try (OutputStream out = new DeflaterOutputStream(compressed, deflater, 8 << 10)) {
                    out.write(block.array(), block.arrayOffset() + block.position(), block.remaining());
                } finally {
                    deflater.end();
                }
                return ByteBuffer.wrap(compressed.toByteArray());
            }
        };
    }
}
