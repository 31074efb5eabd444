package dev.ledgerline.core.disk;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import java.util.List;

/** Resources on a temporary directory. Closing them fails the test if memory or spill space is still held. */
public final class TestResources implements AutoCloseable {
    private static final long SPILL_CAP_BYTES = 4L << 30;

    private final Resources resources;

    private TestResources(Resources resources) {
        this.resources = resources;
    }

    /** With a pool of four threads. */
    public static TestResources create(long heapBytes) {
        return create(heapBytes, SPILL_CAP_BYTES);
    }

    public static TestResources create(long heapBytes, long spillCapBytes) {
        return create(heapBytes, spillCapBytes, Platform.system(), Cores.pool(4));
    }

    /** Without threads, so that store calls come in the same order in every run. */
    public static TestResources inline(long heapBytes) {
        return create(heapBytes, SPILL_CAP_BYTES, Platform.system(), Cores.inline());
    }

    public static TestResources create(long heapBytes, long spillCapBytes, Platform platform, Cores cores) {
        return new TestResources(Resources.of(platform, cores, heapBytes, LocalDisk.temporary(spillCapBytes)));
    }

    public Resources resources() {
        return resources;
    }

    @Override
    public void close() {
        resources.close();
        List<String> reservations = resources.memory().openReservations();
        long spillBytes = resources.disk().spillBytes();
        if (!reservations.isEmpty() || spillBytes != 0) {
            throw new AssertionError("Leaked " + spillBytes + " bytes of spills and the reservations " + reservations);
        }
    }
}
