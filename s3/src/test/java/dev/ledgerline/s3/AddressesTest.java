package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddressesTest {
    private static final int TICKS_TO_SILENCE = Addresses.TICKS_TO_DOUBT + Addresses.LEAST_TICKS_OF_DOUBT;

    private final InetAddress first = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    private final InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    private final List<InetAddress> probed = new ArrayList<>();
    private final List<InetAddress> answering = new ArrayList<>();
    private final Addresses addresses = new Addresses(this::probe);

    AddressesTest() throws UnknownHostException {
        addresses.named(List.of(first, second), 0);
    }

    @Test
    void callsSideBySideAreSpreadAndLoneOnesKeepToOneAddress() {
        begin().endWait(true);

        assertThat(List.of(begin().ip(), begin().ip(), begin().ip())).containsExactly(first, second, first);
    }

    @Test
    void aSilentAddressLosesItsCallsAndGetsNewOnesOnlyOnceItAnswers() {
        answering.add(second);
        Addresses.Call stuck = begin();

        tick(TICKS_TO_SILENCE);
        assertThat(stuck.isGivenUp()).isTrue();
        stuck.endWait(false);
        Addresses.Call next = begin();
        assertThat(next.ip()).isEqualTo(second);

        answering.add(first);
        tick(Addresses.TICKS_BETWEEN_PROBES);
        assertThat(begin().ip()).isEqualTo(first);
    }

    @Test
    void aSlowCallIsLeftAloneWhileItsAddressAnswersProbes() {
        answering.addAll(List.of(first, second));
        Addresses.Call slow = begin();

        tick(1000);

        assertThat(slow.isGivenUp()).isFalse();
    }

    @Test
    void noAddressIsBlamedWhileNoneAnswers() {
        Addresses.Call stuck = begin();

        tick(1000);

        assertThat(stuck.isGivenUp()).isFalse();
        assertThat(probed).hasSizeLessThan(2 * 1000 / Addresses.TICKS_BETWEEN_PROBES);
    }

    @Test
    void aLongTransferIsWaitedForAsLongAsItHasTaken() {
        answering.addAll(List.of(first, second));
        Addresses.Call transfer = begin();
        tick(100);
        answering.remove(first);

        tick(90);
        assertThat(transfer.isGivenUp()).isFalse();
        tick(20);
        assertThat(transfer.isGivenUp()).isTrue();
    }

    @Test
    void anAddressThatIsNoLongerNamedIsForgottenAfterAWhile() {
        addresses.named(List.of(second), 30_000_000_000L);
        begin().endWait(true);

        addresses.named(List.of(second), 90_000_000_000L);
        assertThat(addresses.begin(() -> {})).isNull();
    }

    @Test
    void addressesThatHaveAllRefusedComeBack() {
        for (Addresses.Call call : List.of(begin(), begin())) {
            call.endWait(false);
            call.refused();
        }
        assertThat(addresses.areAllSilent()).isTrue();

        answering.add(second);
        tick(Addresses.TICKS_BETWEEN_PROBES);

        assertThat(begin().ip()).isEqualTo(second);
    }

    private Addresses.Call begin() {
        return addresses.begin(() -> {});
    }

    private void probe(InetAddress ip) {
        probed.add(ip);
        if (answering.contains(ip)) {
            addresses.heardFrom(ip);
        }
    }

    private void tick(int count) {
        IntStream.range(0, count).forEach(i -> addresses.tick());
    }
}
