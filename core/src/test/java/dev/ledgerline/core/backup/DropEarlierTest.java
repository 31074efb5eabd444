package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.verify.StoredText;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        List<String> others = Stream.of("0101/0110/a", "2026-12-01/dump", "2026/11/dump", "README")
                .map(path -> "backups/t/data/" + path)
                .toList();
        others.forEach(name -> site.put(name, "a user's"));
        assertThat(String.join(" ", traces(site))).contains("data/", "runs/");

        Backup.Result result = node.backUpInto(Site.BACKUPS, DROP);

        assertThat(List.of(result.number(), result.dropped(), result.copy().copiedFiles()))
                .containsExactly(3L, 2L, 3L);
        assertThat(traces(site)).isEmpty();
        assertThat(site.names("backups/t/data/")).isEqualTo(others);
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(node.append("d").backup(new Backup.Options(false, true)).copiedFiles())
                .isOne();
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(node.backUpInto(Site.BACKUPS, DROP).dropped()).isEqualTo(2);
        assertThat(site.names("backups/t/generations/1/")).isEmpty();
    }

    @Test
    void copiesBehindAGapInTheNumbersAreNamed() {
        site.put("backups/t/data/7/a", "a copy, or a user's");

        assertThatThrownBy(() -> node.backUpInto(Site.BACKUPS, DROP)).hasMessageContaining("data/7");

        assertThat(site.names("backups/t/data/")).containsExactly("backups/t/data/7/a");
        assertThat(site.backedUp()).isEqualTo(node.contents());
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

    @ParameterizedTest
    @ValueSource(strings = {"data/0/dump", "data/11/dump", "generations/1/dump"})
    void aFirstBackupRefusesAFolderWhoseFilesADropCouldTake(String path) {
        site.put("vault/t/" + path, "a user's");

        assertThatThrownBy(() -> node.backup(Site.PLAIN, "vault")).hasMessageContaining("belong to no backup");

        assertThat(site.names("vault/")).containsExactly("vault/t/" + path);
    }

    @Test
    void butNotOneInWhichAnEarlierReleasesFirstBackupHasBegun() {
        site.put("vault/t/data/0/a", "rows of a");

        assertThat(node.backup(Site.PLAIN, "vault").copiedFiles()).isEqualTo(2);
    }

    @ParameterizedTest(name = "it allows missing files: {0}")
    @ValueSource(booleans = {false, true})
    void aRecoveryWhoseBackupIsDroppedMeanwhileIsRefusedAndCanBeRepeated(boolean allowsMissing) {
        Recover.Options options = new Recover.Options(null, false, allowsMissing);
        Node fresh = site.start("fresh");
        fresh.store.at(
                0, StoreStep.Kind.CREATE.of("/a").and(step -> step.name().endsWith("/a")), () -> node.backup(DROP));

        assertThatThrownBy(() -> fresh.recover(options)).hasMessageContaining("was dropped while it was being read");

        fresh.recover(options);
        assertThat(fresh.contents()).isEqualTo(node.contents());
    }

    @Test
    void aRecoveryFromATableThatVacuumPassesMeanwhileIsRefused() {
        Node fresh = site.start("fresh");
        fresh.store.at(0, StoreStep.Kind.CREATE.of("/a").and(step -> step.name().endsWith("/a")), () -> {
            node.removeEntry("c");
            node.outliveRetention();
        });

        assertThatThrownBy(() -> fresh.recover(new Recover.Options(null, false, true), Site.SERVED))
                .hasMessageContaining("has expired while it was being read");
    }

    @Test
    void onlyTheFirstGenerationIsInAFormatThatRelease040Reads() {
        assertThat(formatOf(2)).isEqualTo(4);

        node.backup(DROP);
        node.append("d").backup();

        assertThat(List.of(formatOf(3), formatOf(4))).containsOnly(5);
    }

    private int formatOf(long backup) {
        return Envelope.formatOf(site.objects().read("backups/t/" + BackupFolder.manifestName(backup)));
    }

    @Test
    void aBackupThatRelease040HasLeftInADroppedGenerationBringsNoneBackThere() {
        byte[] late = site.objects().read("backups/t/" + BackupFolder.manifestName(2));
        node.backup(DROP);
        site.store.create("backups/t/" + BackupFolder.manifestName(4), ByteBuffer.wrap(late));

        assertThat(node.append("d").backup().copiedFiles()).isOne();

        assertThat(site.names("backups/t/data/")).isEmpty();
        assertThatThrownBy(() -> node.backup(new Backup.Options(false, true)))
                .hasMessageContaining("Backup 4 may not be whole");
        node.backup(DROP);
        assertThat(node.backup(new Backup.Options(false, true)).copiedFiles()).isZero();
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
