package dev.ledgerline.bench.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardsTest {
    private static final String LOG = "s/t/_ledgerline/0123/";
    private static final String LIST = "/b?list-type=2&max-keys=3&prefix=";

    private final List<InetSocketAddress> servers = IntStream.range(1, 5)
            .mapToObj(port -> InetSocketAddress.createUnresolved("localhost", port))
            .toList();
    private final Shards shards = new Shards(servers);

    @Test
    void runsAreSpreadAndTheLogHasAServerToItself() {
        assertThat(IntStream.range(0, 100)
                        .boxed()
                        .flatMap(i -> shards.serversFor("/b/" + LOG + "runs/0/r." + i).stream()))
                .hasSize(100)
                .hasSameElementsAs(servers.subList(1, 4));
        assertThat(shards.serversFor("/b/" + LOG + "runs/0/r.1?uploads"))
                .isEqualTo(shards.serversFor("/b/" + LOG + "runs/0/r.1"));
        assertThat(shards.serversFor("/b/" + LOG + "log/0/1")).containsExactly(servers.get(0));
        assertThat(shards.serversFor(LIST + LOG + "roots%2F")).containsExactly(servers.get(0));
    }

    @Test
    void whatMayConcernRunsGoesToAll() {
        assertThat(List.of(LIST + LOG + "runs%2F0", LIST + LOG, LIST + "s", "/b?delete"))
                .allMatch(target -> shards.serversFor(target).equals(servers));
    }

    @Test
    void aJoinedListingSkipsNoKey() {
        assertThat(Shards.joinListings(LIST, List.of(objects("b"), objects("a", "c"))))
                .contains("<IsTruncated>false", objects("a", "b", "c"));
        assertThat(Shards.joinListings(LIST, List.of(objects("b", "d"), objects("a", "c"))))
                .contains(">Yw==<", objects("a", "b", "c") + "</List");
        assertThat(Shards.joinListings(LIST, List.of("<IsTruncated>true" + objects("b"), objects("a", "d"))))
                .contains(">Yg==<", objects("a", "b") + "</List");
    }

    private static String objects(String... keys) {
        return Stream.of(keys)
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining());
    }
}
