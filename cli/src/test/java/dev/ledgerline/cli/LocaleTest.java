package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.command.Product;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument reaches its command as it was typed, or is refused. */
class LocaleTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"LANG", "LC_TIME", "LC_ALL"})
    void aLocaleThatIsNotInstalledChangesNoLetter(String variable) throws IOException {
        try (Product product = Product.in(folder)) {
            product.environment().put("LC_ALL", "");
            product.environment().put("LANG", "C.UTF-8");
            product.environment().put(variable, "xx_XX.UTF-8");

            assertThat(product.run("Zürich").err()).contains("there is no command 'Zürich'");
        }
    }

    @Test
    void bytesThatAreNoTextAreRefused() throws Exception {
        try (Product product = Product.in(folder)) {
            ProcessBuilder command = product.command().redirectErrorStream(true);
            command.command(
                    "bash",
                    "-c",
                    "exec \"$0\" version $'Z\\xFCrich'",
                    command.command().get(0));
            Process process = product.start(command);

            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("has bytes that are not text");
            assertThat(process.waitFor()).isEqualTo(2);
        }
    }
}
