package dev.ledgerline.core.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/** Runs in a store on the heap. Closing it fails the test on leaked memory or spills. */
public final class RunFixture implements AutoCloseable {
    public static final int STORED = 0;
    public static final int INLINE = 256 << 10;

    public final MemoryStore store = new MemoryStore();
    final Resources resources;
    public final Runs runs;
    private final TestResources owner;

    public RunFixture() {
        this(TestResources.create(110 << 20));
    }

    public RunFixture(TestResources owner) {
        this.owner = owner;
        resources = owner.resources();
        runs = new Runs(store, resources);
    }

    public Run write(List<Row> rows, int inlineLimitBytes) {
        return write(rows, inlineLimitBytes, rows.size());
    }

    /** The run is opened from its serialised reference, as another process would. */
    public Run write(List<Row> rows, int inlineLimitBytes, int batchRows) {
        try (RunWriter writer = runs.writer(7, inlineLimitBytes, Use.COMMIT)) {
            for (int from = 0; from < rows.size(); from += batchRows) {
                writer.append(Row.batchOf(rows.subList(from, Math.min(rows.size(), from + batchRows))));
            }
            return runs.open(RunRef.readFrom(ByteBuffer.wrap(bytesOf(writer.finish()))));
        }
    }

    static byte[] bytesOf(RunRef ref) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ref.writeTo(new DataOutputStream(bytes));
        assertEquals(ref.serializedBytes(), bytes.size());
        return bytes.toByteArray();
    }

    /** Fails on the first row that differs, rather than print both lists. */
    public static void assertSameRows(List<Row> expected, List<Row> actual) {
        for (int row = 0; row < Math.min(expected.size(), actual.size()); row++) {
            assertEquals(expected.get(row), actual.get(row), "row " + row);
        }
        assertEquals(expected.size(), actual.size());
    }

    @Override
    public void close() {
        owner.close();
    }
}
