package dev.ledgerline.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.run.RunId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgottenKeysTest {
    @Test
    void aFollowerThatNeverHeldARunOfKeysKnowsHowFarTheSequencerHasForgotten() {
        assertThat(Layout.EMPTY.forgetting(List.of(new RunId(117, 1, 2))).forgottenSlot())
                .isEqualTo(117);
    }
}
