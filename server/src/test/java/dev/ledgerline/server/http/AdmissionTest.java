package dev.ledgerline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.server.admission.Admission;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the limits of {@link Admission} against the buffers that connections really have. */
class AdmissionTest {
    /** Its input buffer, and as much again for its objects. */
    private static final long REQUEST_BYTES = 2L * MeteredConnection.INPUT_BYTES;

    @ParameterizedTest(name = "{0} MiB")
    @ValueSource(longs = {91, 117, 255, 696, 4000})
    void theInputBuffersOfAllConnectionsFitInWhatIsKeptFromTheCore(long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;
        Admission admission = Admission.forHeap(heapBytes);
        long narrow = (long) admission.maxConnections() * MeteredConnection.INPUT_BYTES;
        long wide = (long) admission.uploads().places() * MeteredConnection.WIDE_INPUT_BYTES;

        assertThat(narrow + wide).isLessThanOrEqualTo(Admission.reservedBytes(heapBytes));
    }

    @ParameterizedTest(name = "{0} MiB")
    @ValueSource(longs = {91, 117, 255, 696, 4000})
    void allRequestsInFlightFitInWhatIsKeptFromTheCore(long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;

        assertThat(Admission.forHeap(heapBytes).inFlight().capacity() * REQUEST_BYTES)
                .isLessThanOrEqualTo(Admission.reservedBytes(heapBytes));
    }
}
