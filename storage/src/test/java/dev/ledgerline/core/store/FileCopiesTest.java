package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCopiesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 1 << 20, (3 << 20) + 17})
    void aCopyIsExactThoughPiecesComeTwiceAndOutOfOrder(int size) {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        Store store = new MemoryStore();
        store.create("from", ByteBuffer.wrap(content));
        Store repeating = new ForwardingStore(store) {
            @Override
            public long stream(String name, Span range, Sink sink) {
                long last = Math.min(size, range.offset() + range.length()) - 1;
                store.stream(name, new Span(last, 1), sink);
                store.stream(name, new Span(range.offset(), 1000), sink);
                return store.stream(name, range, sink);
            }
        };

        FileCopies.copy(repeating, "from", store, "to");

        assertThat(store.read("to")).isEqualTo(content);
    }
}
