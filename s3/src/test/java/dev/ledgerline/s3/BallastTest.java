package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.Ballast;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallastTest {
    @ParameterizedTest
    @CsvSource({"AmazonS3, 0", "Ceph Object Gateway, 2"})
    void onlyAStoreThatCanFillGetsBallast(String server, int objects) throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20)) {
            bucket.relay.script(
                    upstream -> "HTTP/1.1 200 OK\r\nServer: %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                            .formatted(server)
                            .getBytes(UTF_8));
            bucket.store.create("first", text("x"));

            Ballast.forAlter(bucket.store).restore(0);
            Ballast.forFreeing(bucket.store).restore(0);

            assertThat(bucket.direct.list("", "", 10)).hasSize(objects);
            assertThat(Ballast.isRoomSpare(bucket.store)).isTrue();
        }
    }
}
