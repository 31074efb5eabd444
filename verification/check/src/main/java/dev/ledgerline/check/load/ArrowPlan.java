package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** Reads a plan with Arrow's own reader, and gives the lines that its JSON form would have. */
final class ArrowPlan {
    static final String MEDIA_TYPE = "application/vnd.apache.arrow.stream";

    private ArrowPlan() {}

    static void read(byte[] body, Consumer<JsonNode> lines) throws IOException {
        try (BufferAllocator allocator = new RootAllocator();
                ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(body), allocator)) {
            VectorSchemaRoot batch = reader.getVectorSchemaRoot();
            long files = 0;
            while (reader.loadNextBatch()) {
                for (int row = 0; row < batch.getRowCount(); row++, files++) {
                    lines.accept(line(batch, row));
                }
            }
            ObjectNode last = Wire.JSON.createObjectNode();
            last.putObject("end")
                    .put("version", batch.getSchema().getCustomMetadata().get("version"))
                    .put("files", files);
            lines.accept(last);
        } catch (RuntimeException malformed) {
            throw new IOException(malformed);
        }
    }

    private static JsonNode line(VectorSchemaRoot batch, int row) throws IOException {
        ObjectNode line = Wire.JSON.createObjectNode();
        ObjectNode add = line.putObject("add")
                .put("path", batch.getVector("path").getObject(row).toString())
                .put("size", (Long) batch.getVector("size").getObject(row));
        ObjectNode partition = add.putObject("partitionValues");
        for (Object entry : (List<?>) batch.getVector("partitionValues").getObject(row)) {
            Map<?, ?> pair = (Map<?, ?>) entry;
            partition.put(String.valueOf(pair.get("key")), String.valueOf(pair.get("value")));
        }
        FieldVector statistics = batch.getVector("stats");
        if (statistics != null && !statistics.isNull(row)) {
            add.set("stats", Wire.JSON.readTree(statistics.getObject(row).toString()));
        }
        return line;
    }
}
