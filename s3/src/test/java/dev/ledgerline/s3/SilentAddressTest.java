package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The store has the addresses 127.0.0.2, which fails, and 127.0.0.1. No attempt ever reaches its deadline. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
class SilentAddressTest {
    private final InetAddress bad = InetAddress.getByName("127.0.0.2");
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    SilentAddressTest() throws IOException {}

    @Test
    void requestsLeaveAnAddressThatAnswersNothing() throws IOException {
        try (FaultyRelay relay = new FaultyRelay(S3Server.shared());
                ServerSocket silent = new ServerSocket(relay.endpoint().getPort(), 100, bad)) {
            // Which address a client tries first is drawn by lot.
            while (failures.isEmpty()) {
                writeAndRead(relay);
            }

            assertThat(failures).first().asString().contains(silent.getInetAddress() + " has stopped answering");
        }
    }

    @Test
    void anAddressThatRefusesConnectionsCostsNoAttempt() throws IOException {
        try (FaultyRelay relay = new FaultyRelay(S3Server.shared())) {
            for (int client = 0; client < 8; client++) {
                writeAndRead(relay);
            }

            assertThat(relay.deadlineMillis).hasSize(2 * 8);
        }
    }

    private void writeAndRead(FaultyRelay relay) {
        InetAddress[] both = {bad, InetAddress.getLoopbackAddress()};
        S3ClientBuilder builder = S3Clients.builder(Optional.empty(), host -> both);
        builder.overrideConfiguration(builder.overrideConfiguration().toBuilder()
                .addExecutionInterceptor(new ExecutionInterceptor() {
                    @Override
                    public void onExecutionFailure(Context.FailedExecution failed, ExecutionAttributes call) {
                        failures.add(failed.exception());
                    }
                })
                .build());
        try (S3Client client = relay.newClient(builder)) {
            Store store = S3StoreProvider.open(S3Server.shared().newLocation(), client);

            assertThat(store.create("slot", text("x"))).isTrue();
            assertThat(store.read("slot")).asString(UTF_8).isEqualTo("x");
        }
    }
}
