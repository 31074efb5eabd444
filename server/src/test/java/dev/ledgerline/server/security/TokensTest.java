package dev.ledgerline.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.server.http.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
    private static final String ADMIN = "token-of-the-admin";
    private static final String REMOVED = "token-that-is-removed";
    private static final String LOWERED = "token-that-is-lowered";

    private Path file;
    private Tokens tokens;

    @BeforeEach
    void read(@TempDir Path folder) throws IOException {
        file = Files.writeString(
                folder.resolve("tokens"), "admin %s\nwrite %s\nwrite %s".formatted(ADMIN, REMOVED, LOWERED));
        tokens = new Tokens(file);
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin %s\nwrite a-new-and-long-token tables=t, u", "admn %s", "admin %s # Malmö"})
    void aMistakeKeepsNoOtherLineFromTakingEffect(String mistake) throws IOException {
        Files.writeString(file, mistake.formatted(ADMIN) + "\n# write " + REMOVED + "\nread " + LOWERED, ISO_8859_1);

        tokens.reload();
        tokens.reload();

        assertThat(tokens.accessOf(REMOVED)).isNull();
        assertThat(tokens.accessOf(LOWERED).role()).isEqualTo(Role.READ);
        assertThat(tokens.own()).containsExactly(ADMIN);
    }

    @Test
    void aFileThatIsCaughtHalfWrittenRevokesNothing() throws IOException {
        String whole = Files.readString(file);
        for (String text : new String[] {"", whole, ""}) {
            Files.writeString(file, text);
            tokens.reload();

            assertThat(tokens.accessOf(REMOVED)).isNotNull();
        }
    }
}
