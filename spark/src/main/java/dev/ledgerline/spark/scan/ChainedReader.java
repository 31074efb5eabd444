package dev.ledgerline.spark.scan;

import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Function;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.jspecify.annotations.Nullable;

/** Opens each part only when the rows before it have been taken. */
public final class ChainedReader<P, T> implements PartitionReader<T> {
    private final Iterator<P> parts;
    private final Function<P, PartitionReader<T>> open;
    private @Nullable PartitionReader<T> current;

    public ChainedReader(Iterator<P> parts, Function<P, PartitionReader<T>> open) {
        this.parts = parts;
        this.open = open;
    }

    @Override
    public boolean next() throws IOException {
        while (current == null || !current.next()) {
            close();
            if (!parts.hasNext()) {
                return false;
            }
            current = open.apply(parts.next());
        }
        return true;
    }

    @Override
    public T get() {
        return Objects.requireNonNull(current).get();
    }

    @Override
    public void close() throws IOException {
        if (current != null) {
            current.close();
            current = null;
        }
    }
}
