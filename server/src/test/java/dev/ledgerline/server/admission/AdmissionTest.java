package dev.ledgerline.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    @ParameterizedTest(name = "{0} MiB")
    @ValueSource(longs = {91, 117, 255})
    void inASmallHeapTheInputBuffersOfAllConnectionsFitInWhatIsKeptFromTheCore(long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;
        Admission admission = Admission.forHeap(heapBytes);

        assertThat((long) admission.maxConnections() * admission.inputBufferBytes())
                .isLessThanOrEqualTo(Admission.reservedBytes(heapBytes));
    }
}
