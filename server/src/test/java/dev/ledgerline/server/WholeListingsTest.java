package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long listing shows whether it is whole, however its connection ends. */
class WholeListingsTest {
    private static final int FILES = 30_000;
    private static final String COMMIT = "/v1/tables/t/commits/1";

    private static Served served;

    @BeforeAll
    static void start(@TempDir Path folder) {
        served = new Served(folder);
        served.commit(served.create("t"), Served.adds(0, FILES));
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    @Test
    void aConnectionThatIsToBeClosedStillGetsChunks() {
        Reply reply = served.get(COMMIT, "Connection: close");

        assertThat(reply.headers()).containsEntry("transfer-encoding", "chunked");
        assertThat(reply.lines()).hasSize(FILES).allMatch(line -> line.has("add"));
    }

    @Test
    void withoutChunksACommitHasItsLength() {
        Reply reply = overHttp10(COMMIT, "");

        assertThat(reply.headers()).containsKey("content-length");
        assertThat(reply.body()).isEqualTo(served.get(COMMIT).body());
    }

    @Test
    void aCommitEndsWithAnEndLineIfAsked() {
        assertThat(overHttp10(COMMIT + "?end=true", "").body())
                .isEqualTo(served.get(COMMIT).body() + "{\"end\":{\"version\":1}}\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"application/vnd.apache.arrow.stream", "application/vnd.ledgerline.plan+arrow"})
    void withoutChunksAnArrowPlanHasItsLength(String format) {
        String plan = "/v1/tables/t/files?stats=true";
        assertThat(served.get(plan, "Accept: " + format).headers()).containsEntry("transfer-encoding", "chunked");

        Reply reply = overHttp10(plan, "Accept: " + format + "\r\n");

        assertThat(reply.headers()).containsKey("content-length");
        assertThat(reply.body()).endsWith("\uFFFD".repeat(4) + "\0".repeat(4));
    }

    private static Reply overHttp10(String path, String headers) {
        try (Wire wire = served.connect()) {
            return wire.send("GET " + path + " HTTP/1.0\r\nHost: localhost\r\n" + headers + "\r\n")
                    .reply()
                    .expect(200);
        }
    }
}
