package dev.ledgerline.spark.scan;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.connector.read.PartitionReader;

/** Passes each row or batch of a reader through a function. */
public record MappedReader<T>(PartitionReader<T> reader, UnaryOperator<T> function) implements PartitionReader<T> {
    @Override
    public boolean next() throws IOException {
        return reader.next();
    }

    @Override
    public T get() {
        return function.apply(reader.get());
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
