package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.vacuum.ListedDates;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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

            Map<String, OptionalLong> dates = ListedDates.of(paths, bucket.store.under("table"));

            assertThat(bucket.relay.requests()).hasSize(1);
            assertThat(paths).allSatisfy(path -> assertThat(dates).containsEntry(path, files.storedMillis(path)));
            assertThat(dates.values()).filteredOn(OptionalLong::isPresent).hasSize(40);
        }
    }
}
