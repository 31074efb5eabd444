package dev.ledgerline.api;

import static dev.ledgerline.api.KnownBug.ExpectFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    @Test
    void aBugThatShowsDoesNotFailTheBuild() {
        assertThatThrownBy(() -> expectFailure(() -> fail("wrong"), "some-bug", "wrong"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void aBugThatIsGoneFailsTheBuild() {
        assertThatThrownBy(() -> expectFailure(() -> null, "some-bug", "wrong"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("some-bug no longer shows");
    }

    @Test
    void aBrokenTestDoesNotPassForTheBug() {
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw new IllegalStateException();
                        },
                        "some-bug",
                        "wrong"))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void anotherAssertionDoesNotPassForTheBug() {
        assertThatThrownBy(() -> expectFailure(() -> fail("no table"), "some-bug", "wrong"))
                .isInstanceOf(AssertionError.class)
                .hasMessage("no table");
    }
}
