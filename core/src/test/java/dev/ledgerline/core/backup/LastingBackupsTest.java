package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.store.StoreStep;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that has succeeded has every file, and stays recoverable whatever comes after it. */
class LastingBackupsTest {
    private static final Backup.Options ALLOW_MISSING = new Backup.Options(true, false);
    private static final Backup.Options CHECK = new Backup.Options(false, true);
    private static final Recover.Options FIRST = new Recover.Options(2L, true, false);

    private final Site site = new Site();
    private final Node node = site.start().create().append("a", "b");
    private final Map<String, String> first = node.contents();

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupAfterTheLossOfAllFilesHidesNoWholeOne(boolean isCompacted) {
        node.backup();
        site.remove("served/t/a");
        site.remove("served/t/b");
        if (isCompacted) {
            node.table().checkpoint(true);
        }

        assertThat(node.backup(ALLOW_MISSING).missingFiles()).isEqualTo(isCompacted ? 2 : 0);
        assertThat(site.backedUp()).isEqualTo(first);
    }

    @Test
    void aBackupThatLacksFilesIsRecoveredOnlyIfThatIsAllowed() {
        node.backup();
        node.append("c");
        site.remove("served/t/c");
        node.backup(ALLOW_MISSING);

        assertRefused(ErrorCode.CORRUPT, () -> node.recover(REPLACE))
                .hasMessageContainingAll("--allow-missing", "--backup 1");
        assertThat(node.recover(new Recover.Options(null, true, true)).copy().missingFiles())
                .isEqualTo(1);
    }

    @Test
    void aTableThatHasLostAllItsFilesGetsNoFirstBackup() {
        site.remove("served/t/a");
        site.remove("served/t/b");

        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("is missing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckMendsEarlierBackups(boolean isStillLive) {
        node.backup();
        node.removeEntry(isStillLive ? "b" : "a");
        site.objects().flipBit(site.only("backups/t/data/", "/a"), 2);

        node.backup(CHECK);
        node.recover(FIRST);
        assertThat(node.contents()).isEqualTo(first);
    }

    @Test
    void aCheckNamesAnEarlierBackupThatItCannotMend() {
        node.backup();
        node.add("a", "other row");
        site.objects().flipBit(site.only("backups/t/data/", "/a"), 2);

        assertRefused(ErrorCode.CORRUPT, () -> node.backup(CHECK)).hasMessageContainingAll("Backup 1", "/a is damaged");
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertRefused(ErrorCode.CORRUPT, () -> node.recover(FIRST));
    }

    @Test
    void aRepeatOfAFailedBackupStoresNoFileTwice() {
        site.remove("served/t/b");
        assertRefused(ErrorCode.CORRUPT, node::backup);
        assertRefused(ErrorCode.CORRUPT, node::backup);
        site.put("served/t/b", "rows of b");
        node.table().checkpoint(true);

        assertThat(node.backup().copiedFiles()).isEqualTo(1);
        assertThat(site.names("backups/t/data/")).hasSize(2);
        assertThat(site.backedUp()).isEqualTo(first);
    }

    @Test
    void aCheckKeepsBothContentsOfAFileThatHasChangedInPlaceAndSaysSo() {
        node.backup();
        site.put("served/t/a", "rows of A");

        assertRefused(ErrorCode.CORRUPT, () -> node.backup(CHECK)).hasMessageContaining("served/t/a");
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(site.backedUp(Site.FREE.withBackup(1L))).isEqualTo(first);
        assertThat(node.backup(CHECK).copiedFiles()).isZero();
    }

    @Test
    void aFileThatRotsDoesNotReplaceItsSoundCopy() {
        node.backup();
        site.objects().flipBit("served/t/a", 2);
        node.table().checkpoint(true);

        node.backup();

        assertThat(site.backedUp()).as("the files of the newest backup").isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checked", "restored", "expired"})
    void aFileThatDiffersAlthoughNobodyHasStoredItIsRefusedUntilItIsPutBack(String how) {
        site.store.setClock(site.clock::nowMillis);
        site.store.touchAll();
        site.clock.advance(Duration.ofSeconds(2));
        long version = node.backup().version();
        site.objects().flipBit("served/t/a", 2);
        if (how.equals("restored")) {
            node.removeEntry("a");
            node.table().restore(version, CommitOptions.NONE);
            node.table().checkpoint(true);
        }
        if (how.equals("expired")) {
            node.outliveRetention();
        }
        Backup.Options options = how.equals("checked") ? CHECK : Site.PLAIN;

        for (int round = 0; round < 2; round++) {
            assertRefused(ErrorCode.CORRUPT, () -> node.backup(options))
                    .hasMessageContainingAll("served/t/a", "data/0/a");
            assertThat(site.backedUp()).isEqualTo(first);
        }

        site.put("served/t/a", "rows of a");
        node.backup(options);
        assertThat(site.backedUp()).containsAllEntriesOf(first);
    }

    @Test
    void aFileThatIsCommittedAgainIsNewWhateverItsDate() {
        site.store.setClock(() -> site.clock.nowMillis() + 5000);
        node.backup();
        site.store.setClock(site.clock::nowMillis);
        node.add("a", "rows of A");
        node.table().checkpoint(true);

        node.backup();

        assertThat(site.backedUp()).containsEntry("a", "rows of A");
    }

    @Test
    void soIsOneWhoseEntryHasAnotherDateOnceTheLogCannotTell() {
        site.store.setClock(() -> site.clock.nowMillis() + 5000);
        node.backup();
        site.store.setClock(site.clock::nowMillis);
        site.put("served/t/a", "rows of A");
        byte[] add = "{\"add\":{\"path\":\"a\",\"size\":9,\"modificationTime\":77}}\n".getBytes(StandardCharsets.UTF_8);
        node.table().commitLines(add, add.length, CommitOptions.NONE);
        node.outliveRetention();

        node.backup();

        assertThat(site.backedUp()).containsEntry("a", "rows of A");
    }

    @Test
    void soIsTheFileOfTheNextTableOfTheName() {
        site.store.setClock(() -> site.clock.nowMillis() + 5000);
        node.backup();
        site.store.setClock(site.clock::nowMillis);
        node.table().drop();
        node.create().add("a", "rows of A");

        node.backup();

        assertThat(site.backedUp()).isEqualTo(Map.of("a", "rows of A"));
    }

    @Test
    void aReleaseOfFormat3TakesNoNewObjectForOneOfItsOwn() {
        node.backup();

        for (String series : List.of("backups/t/manifests/", "backups/t/progress/")) {
            assertThat(site.names(series))
                    .isNotEmpty()
                    .map(name -> (char) site.objects().read(name)[4])
                    .doesNotContain('B', 'X');
        }
    }

    @Test
    void aBackupInsideTheFolderOfOthersIsNotTakenForThem() {
        node.backup();
        site.copy("backups/t/", "backups/t/t/");
        node.append("c").backup();

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.recover(REPLACE, "backups/t"))
                .hasMessageContainingAll("backups/t/manifests", "backups/t/t/manifests");

        node.recover(REPLACE, "backups/t/manifests");
        assertThat(node.contents()).containsOnlyKeys("a", "b", "c");
    }

    @ParameterizedTest
    @CsvSource({"backups,false", "served,false", "backups,true", "served,true"})
    void aRepeatedRecoveryKeepsNoFileThatDiffersFromItsSource(String from, boolean isCut) {
        node.backup();
        assertRefused(ErrorCode.BUSY, () -> new Recover(node.copier(), REPLACE)
                .run(node.store.under(from), Site.NAME, node.recoveries()::begin, id -> {
                    throw LedgerlineException.busy("The request is lost.");
                }));
        if (isCut) {
            site.objects().truncate(site.only("served/t~", "/a"), 2);
        } else {
            site.objects().flipBit(site.only("served/t~", "/a"), 2);
        }

        node.recover(REPLACE, from);

        assertThat(node.contents()).isEqualTo(first);
    }

    @Test
    void aRecoveryIsKnownForARepeatWhetherOrNotItsVersionIsGiven() {
        site.copy("served/", "snapshot/");
        node.recover(REPLACE, "snapshot");
        node.append("c");

        assertRefused(ErrorCode.CONFLICT, () -> node.recover(FIRST, "snapshot"));
    }

    @Test
    void theOpeningOfAMergeFromBeforeARecoveryIsNotCalledAnotherRequest() {
        MergeRequest request = MergeRequest.of(null, 1);
        node.table()
                .merges()
                .abandon(node.table().merges().open(request, "once").id());
        node.append("c").backup();
        node.recover(REPLACE);

        assertRefused(ErrorCode.NOT_FOUND, () -> node.table().merges().open(request, "once"));
        node.table().merges().open(request, "new");
        assertRefused(ErrorCode.BAD_REQUEST, () -> node.table().merges().open(MergeRequest.of(null, 2), "new"));
    }

    @Test
    void damagedRunsAreReplacedWithoutADeleteThatCouldLandLate() {
        node.table().checkpoint(true);
        node.backup();
        List<StoreStep> steps = node.store.recordSteps();
        String run = node.table()
                .read(At.newest())
                .files()
                .get(0)
                .run()
                .ref()
                .objectNames()
                .get(0);
        for (int round = 0; round < 2; round++) {
            site.names("backups/").stream().filter(name -> name.endsWith(run)).forEach(name -> site.objects()
                    .truncate(name, 9));
            node.backup(CHECK);
            assertThat(site.backedUp(Site.FREE.withBackup(1L))).isEqualTo(first);
        }
        assertThat(steps).noneMatch(StoreStep.Kind.DELETE.of("backups/"));
    }
}
