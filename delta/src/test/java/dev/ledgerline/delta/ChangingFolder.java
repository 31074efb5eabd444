package dev.ledgerline.delta;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.FileSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** A folder whose writers use a few names again and again, for files of equal sizes and times. */
final class ChangingFolder implements ChangingSource {
    private static final List<String> NAMES =
            List.of("p=1/today.parquet", "p=2/today.parquet", "p=1/0c1f6a52-7d1e-4b7a-9c55-3f2a9e8d1b04.parquet");

    private final Store root;
    private final Path scratch;
    private final Map<String, String> rowsByName = new TreeMap<>();
    private long nextId = 100;

    ChangingFolder(Store root, Path scratch) {
        this.root = root;
        this.scratch = scratch;
        write("p=3/first.parquet", false, false);
    }

    @Override
    public String change(Random random) {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        if (random.nextInt(5) == 0) {
            root.delete(List.of(name));
            rowsByName.remove(name);
            return "delete " + name;
        }
        write(name, random.nextInt(6) == 0, random.nextBoolean());
        return "write " + name;
    }

    void write(String name, boolean hasWeight, boolean inPlace) {
        long id = nextId++;
        Map<String, Object> row = new HashMap<>(Map.of("id", id, "p", name.substring(2, 3)));
        MessageType schema = MessageTypeParser.parseMessageType(
                "message row { optional int64 id; " + (hasWeight ? "optional int64 kg; }" : "}"));
        SimpleGroup stored = new SimpleGroup(schema);
        stored.add("id", id);
        if (hasWeight) {
            stored.add("kg", -id);
            row.put("kg", -id);
        }
        try {
            Path file = Files.createDirectories(scratch).resolve(id + ".parquet");
            try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                    .withType(schema)
                    .build()) {
                writer.write(stored);
            }
            if (root.isRemote() || !inPlace || !rowsByName.containsKey(name)) {
                root.delete(List.of(name));
                root.create(name, ByteBuffer.wrap(Files.readAllBytes(file)));
            } else {
                Files.write(Path.of(root.location(), name), Files.readAllBytes(file));
            }
            if (!root.isRemote()) {
                Files.setLastModifiedTime(Path.of(root.location(), name), FileTime.fromMillis(1000));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowsByName.put(name, ChangingSource.textOf(row));
    }

    @Override
    public FileSource open(Workspace workspace) {
        return workspace.folder(root);
    }

    @Override
    public List<String> rows() {
        return rowsByName.values().stream().sorted().toList();
    }

    @Override
    public void retire() {
        root.delete(List.copyOf(rowsByName.keySet()));
    }
}
