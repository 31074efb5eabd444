package dev.ledgerline.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.server.http.Access;
import dev.ledgerline.server.http.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
    private static final String ADMIN = "token-of-the-admin";
    private static final String REMOVED = "token-that-is-removed";
    private static final String LOWERED = "token-that-is-lowered";
    private static final String TEAM = "the-token-of-the-finance-team";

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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "write %s# workers",
                "write %s\u00a0name=a",
                "write \"%s\" name=a b",
                "write%s",
                "write\n%s",
                "write %s tables=a, b"
            })
    void aFaultyLineKeepsItsToken(String line) throws IOException {
        settleOn("admin " + ADMIN + "\n" + line.formatted(REMOVED) + "\n");

        assertThat(tokens.accessOf(REMOVED).role()).isEqualTo(Role.WRITE);
    }

    @Test
    void anEmptyFileRevokesNothing() throws IOException {
        settleOn("");

        assertThat(tokens.own()).containsExactly(ADMIN);
    }

    @Test
    void noWrapOrCutOfALimitedLineAddsARight() throws IOException {
        String head = "admin " + ADMIN + "\n";
        String line = "admin " + TEAM + " name=finance tables=finance.*,hr.visitors";
        for (int at = 1; at < line.length(); at++) {
            String start = line.substring(0, at);
            for (String damaged : List.of(start, start + "\n" + line.substring(at) + "\n")) {
                settleOn(head + line + "\n");
                settleOn(head + damaged);

                assertThat(tokens.own()).as(damaged).containsExactly(ADMIN);
                Access left = tokens.accessOf(TEAM);
                assertThat(left == null ? List.<String>of() : left.tables())
                        .as(damaged)
                        .allMatch(table -> table.startsWith("finance.") || table.equals("hr.visitors"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin %s\nname=finance tables=finance.*\n",
                "admin %s name=finance",
                "read token-of-an-auditor tables=t\nadmin %s",
                "admin %stables=finance.*\n",
                "admin %s\noops\n"
            })
    void aFaultyFileAddsNoTokenAndIsRefusedAtAStart(String rest) throws IOException {
        settleOn("admin " + ADMIN + "\n" + rest.formatted(TEAM));

        assertThat(tokens.own()).containsExactly(ADMIN);
        assertThatThrownBy(() -> new Tokens(file)).hasMessageContaining("Line").hasMessageNotContaining(TEAM);
    }

    @Test
    void aLimitIsNotTakenForAMissingToken() throws IOException {
        settleOn("admin " + ADMIN + "\nadmin  tables=finance.*\n");

        assertThat(tokens.accessOf("tables=finance.*")).isNull();
    }

    @Test
    void aFaultyFileNarrowsATokenAndNeverWidensIt() throws IOException {
        settleOn("admin " + ADMIN + "\nappend " + TEAM + " name=a tables=finance.*,hr.visitors\n");
        settleOn("admin " + TEAM + " name=b tables=finance.eu.*,hr.*,ops\nadmin " + ADMIN + "\noops\n");

        assertThat(tokens.accessOf(TEAM))
                .isEqualTo(new Access(Role.APPEND, "a", List.of("hr.visitors", "finance.eu.*")));
    }

    private void settleOn(String text) throws IOException {
        Files.writeString(file, text);
        tokens.reload();
        tokens.reload();
    }
}
