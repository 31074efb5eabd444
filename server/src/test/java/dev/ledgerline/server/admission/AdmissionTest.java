package dev.ledgerline.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    /** Its objects and its input buffer. */
    private static final long REQUEST_BYTES = 8 << 10;

    @ParameterizedTest(name = "{0} MiB")
    @ValueSource(longs = {91, 117, 255, 696, 4000})
    void allRequestsInFlightFitInWhatIsKeptFromTheCore(long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;

        assertThat(Admission.forHeap(heapBytes).lobby().capacity() * REQUEST_BYTES)
                .isLessThanOrEqualTo(Admission.reservedBytes(heapBytes));
    }
}
