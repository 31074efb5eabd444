package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListedDatesTest {
    @Test
    void oneListingDatesTheFilesOfAFolderAsRequestsForEachWould() throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20)) {
            Store files = bucket.direct.under("table");
            List<String> paths =
                    IntStream.range(0, 60).mapToObj(i -> "day=a b+%/part-" + i).toList();
            paths.stream().skip(20).forEach(path -> files.create(path, ByteBuffer.allocate(1)));

            Map<String, Optional<Store.Dated>> dates = ListedDates.of(paths, bucket.store.under("table"));

            assertThat(bucket.relay.requests()).hasSize(1);
            assertThat(paths)
                    .allSatisfy(path -> assertThat(dates).containsEntry(path, Optional.ofNullable(files.find(path))));
            assertThat(dates.values()).filteredOn(Optional::isPresent).hasSize(40);
        }
    }
}
