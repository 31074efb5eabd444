package dev.ledgerline.client.transport;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Sequencing;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndpointsTest {
    private static final String EIGHT = "a,b,c,d,e,f,g,h";

    private final AtomicLong nanos = new AtomicLong();
    private final Endpoints endpoints = client("a,b,c");
    private final Endpoint frozen = endpoints.all().get(0);

    private Endpoints client(String urls) {
        return new Endpoints(
                new TransportSettings(
                        TransportSettings.parse(urls),
                        false,
                        null,
                        () -> null,
                        Duration.ZERO,
                        Duration.ZERO,
                        setback -> {},
                        null),
                nanos::get);
    }

    /** How many of so many requests, a pause apart, each coordinator gets. */
    private Map<Endpoint, Long> ask(Endpoints client, int requests, Duration pause) {
        return Stream.generate(() -> {
                    nanos.addAndGet(pause.toNanos());
                    return client.next(Set.of());
                })
                .limit(requests)
                .collect(groupingBy(endpoint -> endpoint, counting()));
    }

    @Test
    void aQuietClientKeepsToOneCoordinatorButNotForEver() {
        Endpoints writer = client(EIGHT);

        assertThat(ask(writer, 1000, Duration.ofSeconds(6)))
                .as("while no other has answered")
                .hasSize(1);

        Set<Endpoint> homes = new HashSet<>();
        int moves = 0;
        Endpoint last = writer.next(Set.of());
        for (int i = 0; i < 10_000; i++) {
            nanos.addAndGet(Duration.ofSeconds(6).toNanos());
            Stream.ofNullable(writer.nextHome()).forEach(pinged -> pinged.heard(Sequencing.NONE));
            Endpoint home = writer.next(Set.of());
            moves += home.equals(last) ? 0 : 1;
            homes.add(home);
            last = home;
        }
        assertThat(homes).hasSize(8);
        assertThat(moves).isLessThan(1000);
    }

    @Test
    void aBusyClientSpreadsOverAll() {
        assertThat(ask(client(EIGHT), 8000, Duration.ofMillis(5)).values())
                .hasSize(8)
                .allMatch(count -> count > 800 && count < 1300);
    }

    @Test
    void aCrowdSpreadsEvenlyOverThoseThatAreLeft() {
        Map<String, Long> homes = Stream.generate(() -> client(EIGHT))
                .limit(7000)
                .map(writer -> {
                    writer.next(Set.of());
                    writer.all().get(0).avoid(Standing.DOWN, Duration.ofMinutes(1));
                    return writer.next(Set.of());
                })
                .collect(groupingBy(Endpoint::url, counting()));

        assertThat(homes).doesNotContainKey("http://a");
        assertThat(homes.values()).hasSize(7).allMatch(count -> count > 800 && count < 1200);
    }

    @Test
    void aBusySequencerIsSparedEvenIfAllOthersAreSlowUntilItsWordIsOld() {
        Endpoints client = client(EIGHT);
        Endpoint sequencer = client.next(Set.of());
        sequencer.heard(new Sequencing(500, 500));
        client.all().stream()
                .filter(endpoint -> !endpoint.equals(sequencer))
                .forEach(endpoint -> endpoint.avoid(Standing.SLOW, Duration.ofMinutes(1)));

        assertThat(ask(client, 1000, Duration.ofMillis(1))).hasSize(7).doesNotContainKey(sequencer);
        assertThat(ask(client, 1, Duration.ofSeconds(10))).containsKey(sequencer);
    }

    @Test
    void aHomeThatBecomesABusySequencerIsLeftOnlyForOneThatHasAnswered() {
        Endpoints writer = client(EIGHT);
        Endpoint successor = writer.next(Set.of());
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());
        successor.heard(new Sequencing(500, 500));
        assertThat(ask(writer, 3, Duration.ofSeconds(1))).containsOnlyKeys(successor);

        writer.nextHome().avoid(Standing.DOWN, Duration.ofMinutes(1));
        assertThat(ask(writer, 1, Duration.ofSeconds(1))).containsOnlyKeys(successor);

        writer.nextHome().heard(Sequencing.NONE);
        assertThat(ask(writer, 3, Duration.ofSeconds(1))).hasSize(1).doesNotContainKey(successor);
    }

    @ParameterizedTest
    @CsvSource({
        "500/500, 8, true",
        "500/1000, 8, true",
        "500/500, 3, true",
        "5000/5000, 2, false",
        "50/50, 3, false",
        "2/2, 16, false",
        "700/4000, 8, false",
        "much, 8, false"
    })
    void onlyAnUnusualLoadAmongEnoughOthersIsSpared(String header, int coordinators, boolean spared) {
        assertThat(Sequencing.parse(header).deservesSparingAmong(coordinators)).isEqualTo(spared);
    }

    @Test
    void aQuietClientMakesItsHomeAwayFromTheSequencerAndABusyOneStillUsesIt() {
        Endpoint sequencer = endpoints.next(Set.of());
        sequencer.heard(new Sequencing(50, 50));

        endpoints.nextHome();
        endpoints.all().stream()
                .filter(other -> !other.equals(sequencer))
                .forEach(other -> other.heard(Sequencing.NONE));

        assertThat(ask(endpoints, 3, Duration.ofSeconds(1))).hasSize(1).doesNotContainKey(sequencer);
        assertThat(ask(endpoints, 1000, Duration.ofMillis(1))).containsKey(sequencer);
    }

    @Test
    void onlyAClientInUseLooksForItsNextHome() {
        nanos.addAndGet(Duration.ofMinutes(5).toNanos());
        assertThat(endpoints.nextHome()).isNull();

        Endpoint home = endpoints.next(Set.of());
        Endpoint next = endpoints.nextHome();
        assertThat(next).isIn(endpoints.all());
        nanos.addAndGet(Duration.ofSeconds(60).toNanos() - 1);
        assertThat(endpoints.nextHome()).isSameAs(next);

        nanos.incrementAndGet();
        assertThat(endpoints.nextHome()).isNull();
        assertThat(endpoints.next(Set.of())).isSameAs(home);
    }

    @Test
    void aHomeIsLeftOnlyForTheOneThatWasProbedAndOnlyOnceThatHasAnswered() {
        Endpoints writer = client(EIGHT);
        Endpoint home = writer.next(Set.of());
        nanos.addAndGet(Duration.ofSeconds(59).toNanos());
        assertThat(writer.nextHome()).isNull();

        assertThat(ask(writer, 100, Duration.ofSeconds(6))).containsOnlyKeys(home);
        Endpoint next = writer.nextHome();
        writer.all().stream().filter(other -> !other.equals(next)).forEach(other -> other.heard(Sequencing.NONE));
        assertThat(ask(writer, 1, Duration.ofSeconds(6))).containsOnlyKeys(home);

        next.heard(Sequencing.NONE);
        assertThat(ask(writer, 9, Duration.ofSeconds(6))).containsOnlyKeys(next);
        assertThat(writer.nextHome()).isNull();
    }

    @Test
    void ofSeveralIdleConnectionsOnlyTheNewestIsKeptForLong() {
        Connection spare = frozen.connection();
        Connection newest = frozen.connection();
        frozen.keep(spare);
        frozen.keep(newest);

        nanos.addAndGet(Duration.ofSeconds(4).toNanos());
        frozen.closeOldIdle();

        assertThat(frozen.connection()).isSameAs(newest);
        assertThat(frozen.connection()).isNotSameAs(spare);
    }

    @Test
    void whenATakeoverHasMadeAllLookSlowTheFrozenOneIsStillNeverChosen() {
        frozen.avoid(Standing.DOWN, Duration.ofMinutes(1));
        endpoints.all().forEach(endpoint -> endpoint.avoid(Standing.SLOW, Duration.ofMinutes(1)));

        assertThat(Stream.generate(() -> endpoints.choose(Set.of())).limit(100)).doesNotContain(frozen);
        assertThat(endpoints.alternativeTo(Set.of(frozen))).isNotNull();
    }

    @Test
    void whenAllAreDownEachIsStillTried() {
        endpoints.all().forEach(endpoint -> endpoint.avoid(Standing.DOWN, Duration.ofMinutes(1)));

        assertThat(endpoints.choose(Set.copyOf(endpoints.all().subList(1, 3)))).isSameAs(frozen);
        assertThat(endpoints.alternativeTo(Set.of())).isNull();
    }
}
