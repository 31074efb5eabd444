package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class StoreExceptionTest {
    @Test
    void aLackOfDescriptorsIsNotBlamedOnTheStore() {
        Exception cause = new UncheckedIOException("no connection", new SocketException("Too many open files"));

        assertThat(StoreException.failed("create", "runs/a", cause).detail())
                .contains("ulimit -n")
                .doesNotContain("free space");
    }
}
