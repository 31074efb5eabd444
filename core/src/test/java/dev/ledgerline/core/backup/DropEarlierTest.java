package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.verify.StoredText;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DropEarlierTest {
    private static final String SECRET = "alice@example.org";
    private static final Backup.Options DROP = new Backup.Options(false, false, true);

    private final Site site = new Site();
    private final Node node = site.start().create().append("a", SECRET, "b", "c");

    @BeforeEach
    void backUpAndRemove() {
        node.backup();
        node.removeEntry(SECRET);
        node.table().checkpoint(true);
        node.backup();
    }

    @AfterEach
    void close() {
        site.close();
    }

    private static List<String> traces(Site in) {
        return StoredText.holders(in.objects().under(Site.BACKUPS), SECRET);
    }

    @Test
    void nothingOfTheEarlierBackupsStaysAndLaterOnesCopyOnlyWhatIsNew() {
        site.put("backups/t/data/README", "a user's");
        assertThat(String.join(" ", traces(site))).contains("data/", "runs/");

        Backup.Result result = node.backUpInto(Site.BACKUPS, DROP);

        assertThat(List.of(result.number(), result.dropped(), result.copy().copiedFiles()))
                .containsExactly(3L, 2L, 3L);
        assertThat(traces(site)).isEmpty();
        assertThat(site.names("backups/t/data/")).containsExactly("backups/t/data/README");
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(node.append("d").backup(new Backup.Options(false, true)).copiedFiles())
                .isOne();
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(node.backUpInto(Site.BACKUPS, DROP).dropped()).isEqualTo(2);
        assertThat(site.names("backups/t/generations/1/")).isEmpty();
    }

    @Test
    void aCrashAtAnyWriteLeavesAWholeBackupAndARepeatDropsTheRest() {
        for (int writes = 0; ; writes++) {
            try (Site twin = site.fork()) {
                Node victim = twin.start();
                victim.store.losePowerAt(writes, StoreStep::isWrite);
                if (catchThrowable(() -> victim.backup(DROP)) == null) {
                    assertThat(writes).isGreaterThan(10);
                    return;
                }
                assertThat(twin.backedUp()).as("after %d writes", writes).isEqualTo(node.contents());
                twin.start().backup(DROP);
                assertThat(traces(twin)).as("after %d writes", writes).isEmpty();
                assertThat(twin.backedUp()).isEqualTo(node.contents());
            }
        }
    }

    @ParameterizedTest(name = "the paused one drops: {0}, the other: {1}")
    @CsvSource({"false,true", "true,false", "true,true"})
    void whicheverOfTwoSucceedsTheNewestBackupIsWhole(boolean pausedDrops, boolean otherDrops) {
        node.append("d");
        for (int writes = 0; ; writes++) {
            try (Site twin = site.fork()) {
                Node paused = twin.start();
                Node other = twin.start();
                AtomicBoolean hasMet = new AtomicBoolean();
                paused.store.at(writes, step -> step.isWrite() && step.name().startsWith(Site.BACKUPS), () -> {
                    hasMet.set(true);
                    other.append("e").backup(otherDrops ? DROP : Site.PLAIN);
                });
                Throwable refusal = catchThrowable(() -> paused.backup(pausedDrops ? DROP : Site.PLAIN));
                if (refusal != null) {
                    assertThat(refusal)
                            .as("after %d writes", writes)
                            .extracting("code")
                            .isIn(ErrorCode.CONFLICT, ErrorCode.BUSY);
                }
                assertThat(twin.backedUp()).as("after %d writes", writes).isEqualTo(other.contents());
                if (!hasMet.get()) {
                    return;
                }
            }
        }
    }

    @Test
    void theSoundCopyOfAFileThatHasRottedOrGoneIsKeptAndADamagedCopyIsNot() {
        Map<String, String> sound = node.contents();
        site.put("served/t/a", "rows of ?");
        site.remove("served/t/b");
        site.put(site.only("backups/t/data/", "/c"), "rows of ?");

        node.backup(DROP);

        assertThat(site.backedUp()).isEqualTo(sound);
    }

    @Test
    void nothingIsDroppedIfThatLosesTheLastCopyOfALiveFile() {
        Map<String, String> sound = node.contents();
        site.remove("served/t/b");
        node.table().checkpoint(true);

        assertThatThrownBy(() -> node.backup(new Backup.Options(true, false, true)))
                .hasMessageContaining("only sound copy");

        assertThat(site.backedUp()).isEqualTo(sound);
    }
}
