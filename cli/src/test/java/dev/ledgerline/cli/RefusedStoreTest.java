package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.command.Product;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class RefusedStoreTest {
    @ParameterizedTest
    @CsvSource({
        "403, AccessDenied, 7, (forbidden)",
        "404, NoSuchBucket, 2, (bad_request)",
        "500, InternalError, 5, (busy)"
    })
    void theExitStatusTellsWhetherToTryAgain(int status, String code, int exit, String ending, @TempDir Path folder)
            throws IOException {
        byte[] reply = ("<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>").getBytes(UTF_8);
        HttpServer bucket = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        bucket.createContext("/", exchange -> {
            exchange.sendResponseHeaders(status, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
        bucket.start();
        try (Product product = Product.in(folder)) {
            product.environment()
                    .putAll(Map.of(
                            "AWS_ENDPOINT_URL_S3",
                                    "http://127.0.0.1:" + bucket.getAddress().getPort(),
                            "AWS_ACCESS_KEY_ID", "static",
                            "AWS_SECRET_ACCESS_KEY", "made-up",
                            "AWS_EC2_METADATA_DISABLED", "true",
                            "LEDGERLINE_LOCAL_DIR", folder.resolve("local").toString()));

            Product.Result result = product.run("coordinator", "--store", "s3://bucket", "--listen", "127.0.0.1:0");

            assertThat(result.err()).contains(code, ending);
            assertThat(result.status()).isEqualTo(exit);
        } finally {
            bucket.stop(0);
        }
    }
}
