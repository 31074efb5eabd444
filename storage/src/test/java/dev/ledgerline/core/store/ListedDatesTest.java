package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListedDatesTest {
    private final MemoryStore objects = new MemoryStore();
    private int pages;
    private final Store store = new ForwardingStore(objects) {
        @Override
        public List<Dated> listDated(String prefix, String startAfter, int limit) {
            pages++;
            return list(prefix, startAfter, limit).stream()
                    .map(name -> new Dated(name, OptionalLong.of(name.hashCode()), null))
                    .toList();
        }
    };

    @Test
    void noFileIsTakenForAbsentAtTheEdgeOfAPage() {
        List<String> paths = paths(5000, 1);
        paths.stream().filter(path -> !path.endsWith("7")).forEach(this::create);

        Map<String, Optional<Store.Dated>> dates = ListedDates.of(paths, store);

        assertThat(dates).hasSameSizeAs(paths).allSatisfy((path, date) -> assertThat(
                        date.map(Store.Dated::storedMillis).orElse(OptionalLong.empty()))
                .isEqualTo(path.endsWith("7") ? OptionalLong.empty() : OptionalLong.of(path.hashCode())));
        assertThat(pages).isEqualTo(5);
    }

    @Test
    void aFolderIsNotListedThroughForAFewScatteredFiles() {
        paths(5000, 1).forEach(this::create);

        Map<String, Optional<Store.Dated>> dates = ListedDates.of(paths(5000, 200), store);

        assertThat(pages).isEqualTo(1);
        assertThat(dates).hasSize(5).allSatisfy((path, date) -> assertThat(date).isPresent());
    }

    @Test
    void aStoreWhoseListingsHaveNoDatesSettlesNothing() {
        assertThat(ListedDates.of(paths(100, 1), objects)).isEmpty();
    }

    private void create(String path) {
        objects.create(path, ByteBuffer.allocate(1));
    }

    private static List<String> paths(int end, int step) {
        return IntStream.iterate(0, i -> i < end, i -> i + step)
                .mapToObj("day=1/%05d"::formatted)
                .toList();
    }
}
