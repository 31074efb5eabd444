package dev.ledgerline.core.backup;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TablePins;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackupTest {
    private static final Backup.Options ALLOW_MISSING = new Backup.Options(true, false);
    private static final Recover.Options WHAT_IS_THERE = new Recover.Options(null, false, true);

    private final Site site = new Site();
    private final Node node = site.start().create();

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void aRepeatCopiesOnlyWhatIsNewWhateverRunsTheEntriesLieIn() {
        node.append("a", "b", "c", "d");
        assertThat(node.backup().copiedFiles()).isEqualTo(4);
        node.append("e").table().checkpoint(true);
        assertThat(node.backup().copiedFiles()).isEqualTo(1);

        List<StoreStep> steps = node.store.recordSteps();
        assertThat(node.backup().copiedFiles()).isZero();
        assertThat(steps).noneMatch(step -> step.name().matches("served/t/[a-e]"));
        assertThat(site.names("backups/t/data/")).hasSize(5);
        assertThat(site.backedUp()).isEqualTo(node.contents());
    }

    @Test
    void aPathThatWasAddedAgainIsCopiedAgainThoughItsEntryIsTheSame() {
        node.add("a", "first");
        node.backup();
        node.add("a", "other");

        assertThat(node.backup().copiedFiles()).isEqualTo(1);
        assertThat(site.backedUp()).isEqualTo(Map.of("a", "other"));

        Node elsewhere = site.start("elsewhere");
        elsewhere.recover(new Recover.Options(1L, false, false));
        assertThat(elsewhere.contents()).isEqualTo(Map.of("a", "first"));
    }

    @Test
    void theNextTableOfTheNameGetsNoFileOfTheLast() {
        node.append("b", "c").add("a", "first");
        node.backup();
        node.table().drop();
        node.create().add("a", "other");

        node.backup();
        assertThat(site.backedUp()).isEqualTo(Map.of("a", "other"));
    }

    @Test
    void largeAndEmptyFilesAreCopied() {
        node.add("large", "0123456".repeat(400_000));
        node.add("empty", "");
        node.backup();
        assertThat(site.backedUp()).isEqualTo(node.contents());
        assertThat(site.names("backups/t/data/")).hasSize(2);
    }

    @Test
    void noMoreFilesAreCopiedAtOnceThanTheBudgetHolds() {
        for (int i = 0; i < 16; i++) {
            node.add("file-" + i, "x".repeat(1 << 20));
        }
        List<Integer> widths = new ArrayList<>();
        node.check = (name, size, modificationTime, bytes) -> {
            widths.add(node.width);
            return bytes;
        };

        node.backup();
        node.recover(Site.REPLACE);
        assertThat(widths).hasSize(32).allMatch(width -> width >= 1 && width <= 8);
    }

    @Test
    void vacuumAndCleanupSpareThePinnedVersionUntilTheBackupEnds() {
        Map<String, String> pinned = node.append("a", "b", "c", "d").contents();
        Node other = site.start();
        node.store.at(0, Kind.LIST.of("backups/"), () -> {
            other.removeEntry("a");
            other.outliveRetention();
            assertThat(site.names("served/t/a")).isNotEmpty();
        });

        node.backup();
        assertThat(site.backedUp()).isEqualTo(pinned);
        other.outliveRetention();
        assertThat(site.names("served/t/a")).isEmpty();
    }

    @Test
    void aBackupWhosePinLapsedFailsAndTrustsNothingThatItRead() {
        node.add("a", "first");
        Node other = site.start();
        node.store.at(0, Kind.READ.of("served/t/a"), () -> {
            other.removeEntry("a");
            other.ledger.tidy();
            site.clock.advance(PinInfo.LAPSES_AFTER);
            other.ledger.tidy();
            other.outliveRetention();
            assertThat(site.names("served/t/a")).isEmpty();
            other.add("a", "other");
        });

        assertRefused(ErrorCode.NOT_FOUND, node::backup).hasMessageContaining("lapsed");
        assertThat(site.names("backups/t/manifests/")).isEmpty();
        assertThat(site.names("backups/t/progress/")).isEmpty();
    }

    @Test
    void aPinLastsWhileItIsRenewedAndOutlivesItsSequencer() {
        node.append("a").table().pins().pin("p");
        Node successor = site.start().append("b");
        successor.table().checkpoint(false);
        for (int i = 0; i < 4; i++) {
            site.clock.advance(PinInfo.LAPSES_AFTER.dividedBy(2));
            successor.ledger.tidy();
            assertThat(successor.table().pins().renew("p").version()).isEqualTo(1);
        }
        assertThat(site.start().table().pins().pin("p").version()).isEqualTo(1);
    }

    @Test
    void aDeathAtAnyStepLeavesTheLastBackupUsableAndCanBeRepeated() {
        Map<String, String> before = node.append("a", "b", "c", "d").contents();
        node.backup();
        node.removeEntry("a");
        node.add("b", "other");
        Map<String, String> after = node.append("e", "f").contents();

        int steps = 0;
        for (boolean died = true; died; steps++) {
            try (Site fork = site.fork()) {
                Node dying = fork.start();
                dying.store.crashAt(steps, step -> true);
                died = catchThrowable(dying::backup) != null;
                assertThat(dying.store.hasCrashed()).isEqualTo(died);
                assertThat(fork.backedUp()).as("death at step %d", steps).isIn(before, after);

                fork.start().backup();
                assertThat(fork.backedUp()).as("repeat after step %d", steps).isEqualTo(after);
            }
        }
        assertThat(steps).isGreaterThan(50);
    }

    @Test
    void ofTwoAtOnceTheLaterVersionIsTheBackupWhereverTheyOverlap() {
        node.append("a", "b", "c", "d");
        AtomicBoolean overlapped = new AtomicBoolean(true);
        for (int step = 0; overlapped.getAndSet(false); step++) {
            try (Site fork = site.fork()) {
                Node slow = fork.start();
                Node quick = fork.start();
                slow.store.at(step, at -> at.name().startsWith("backups/"), () -> {
                    overlapped.set(true);
                    quick.removeEntry("a");
                    quick.append("e").backup();
                });
                long number = slow.backUpInto(Site.BACKUPS, Site.PLAIN).number();
                assertThat(fork.backedUp(Site.FREE.withBackup(number))).containsOnlyKeys("a", "b", "c", "d");
                assertThat(fork.backedUp()).as("overlap at step %d", step).isEqualTo(quick.contents());
            }
        }
    }

    @Test
    void aRepeatGoesOnFromWhatAKilledBackupHadSaved() {
        addMany(3000);
        Node dying = site.start();
        dying.store.at(0, Kind.CREATE.of("/data/"), () -> site.clock.advance(Duration.ofSeconds(2)));
        dying.store.crashAt(2000, Kind.CREATE.of("/data/"));
        assertThatThrownBy(dying::backup).isInstanceOf(SimulatedCrash.class);

        assertThat(node.backup().copiedFiles()).isEqualTo(1000);
        assertThat(site.backedUp()).isEqualTo(node.contents());
    }

    @Test
    void theIndexStaysShortOverManyBackups() {
        for (int i = 0; i < 40; i++) {
            node.add("again", "content " + i);
            node.append("new-" + i).backup();
        }
        BackupFolder folder = new BackupFolder(site.store.under("backups/t"), node.resources.resources());
        assertThat(folder.manifest(40).index()).hasSizeLessThan(12);
        assertThat(site.backedUp()).isEqualTo(node.contents());
    }

    @Test
    void aMissingShortOrLongFileIsNamed() {
        node.append("a", "b");
        site.remove("served/t/b");
        assertRefused(ErrorCode.CORRUPT, node::backup)
                .hasMessageContainingAll("served/t/b is missing", "--allow-missing");
        site.put("served/t/b", "rows");
        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("b has 4 bytes instead of 9");
        site.put("served/t/b", "rows of b and more");
        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("b has 18 bytes instead of 9");
        assertRefused(ErrorCode.NOT_FOUND, site::backedUp).hasMessageContaining("no finished backup");

        assertThat(node.backup(ALLOW_MISSING).missingFiles()).isEqualTo(1);
        assertThat(site.backedUp(WHAT_IS_THERE)).isEqualTo(Map.of("a", "rows of a", "b", ""));
    }

    @Test
    void aFileThatFailsItsOwnChecksumIsNotCopied() {
        node.append("a");
        node.check = (name, size, modificationTime, bytes) -> (position, into, at, length) -> {
            throw new LedgerlineException(ErrorCode.CORRUPT, name);
        };
        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("served/t/a is damaged");
        assertThat(site.names("backups/t/data/")).isEmpty();
    }

    @Test
    void aTableWhoseFilesAllLieElsewhereIsBackedUpByItsEntriesIfThatIsAllowed() {
        node.commit(new Edit(Map.of("a", 5L, "b", 6L), Set.of()), CommitOptions.NONE);
        site.put("served/t/_staging/note", "no data file");
        site.put("served/t/README", "nor this");
        assertRefused(ErrorCode.CORRUPT, node::backup);
        assertThat(node.backup(ALLOW_MISSING).missingFiles()).isEqualTo(2);

        Node elsewhere = site.start("elsewhere");
        assertThat(elsewhere.recover(WHAT_IS_THERE).copy().missingFiles()).isEqualTo(2);
        assertThat(elsewhere.entries()).isEqualTo(node.entries());

        node.append("_first", "last");
        assertRefused(ErrorCode.CORRUPT, node::backup);
        List<StoreStep> steps = node.store.recordSteps();
        node.backup(ALLOW_MISSING);
        assertThat(steps).noneMatch(step -> step.name().equals("served/t/a"));
        assertThat(site.backedUp(WHAT_IS_THERE)).isEqualTo(node.contents());
    }

    @Test
    void aTableThatHasLostAllItsFilesDoesNotPassForOne() {
        node.append("a").backup();
        node.append("b");
        site.remove("served/t/a");
        site.remove("served/t/b");
        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("b is missing");
    }

    @Test
    void aRepeatReplacesWhatTheBackupHasLost() {
        node.append("a", "b", "c", "d").backup();
        site.remove(site.only("backups/t/data/", "/a"));
        site.names("backups/t/runs/").forEach(name -> site.objects().truncate(name, 9));

        node.backup();
        assertThat(site.backedUp()).isEqualTo(node.contents());
    }

    @Test
    void inALargeBackupOneLostSampleHasAllCopiesLookedFor() {
        addMany(12_000);
        node.backup();
        site.objects().delete(site.names("backups/t/data/").subList(100, 110));

        assertThat(node.backup().copiedFiles()).isEqualTo(10);
    }

    @Test
    void aCheckReplacesCopiesThatAreDamagedWithin() {
        node.append("a", "b", "c", "d").backup();
        site.objects().flipBit(site.only("backups/t/data/", "/a"), 2);
        assertRefused(ErrorCode.CORRUPT, site::backedUp).hasMessageContaining("/a is damaged");

        assertThat(node.backup(new Backup.Options(false, true)).copiedFiles()).isEqualTo(1);
        assertThat(site.backedUp()).isEqualTo(node.contents());
    }

    @Test
    void aDamagedRunIsNotBackedUpThoughAKilledBackupHasCopiedIt() {
        node.append("a", "b", "c", "d");
        String run = node.table()
                .read(At.newest())
                .files()
                .get(0)
                .run()
                .ref()
                .objectNames()
                .get(0);
        site.objects().flipBit(site.only("served/t/", run), 1);
        Node dying = site.start();
        dying.store.crashAt(0, Kind.CREATED.of(run));
        assertThatThrownBy(dying::backup).isInstanceOf(SimulatedCrash.class);

        assertRefused(ErrorCode.CORRUPT, node::backup).hasMessageContaining("No backup was made");
    }

    @Test
    void aTableThatIsDroppedAndRemovedAfterThePinIsNotBlamedOnThisMachine() {
        PinInfo pin = node.append("a").table().pins().pin("p");
        TablePins pins = node.table().pins();
        site.start().table().drop();
        site.remove("served/t/");

        Backup backup = new Backup(node.store.under("backups/t"), node.copier(), Site.PLAIN);
        assertThatThrownBy(() -> backup.run(pin, () -> pins.renew("p")))
                .isInstanceOf(LedgerlineException.class)
                .hasMessageNotContaining("this machine");
    }

    @Test
    void aLogThatLosesItsEndAfterThePinIsReportedAsDamage() {
        String log = Site.relative(node.append("a").info().logLocation()) + "/log/";
        List<String> earlier = site.names(log);
        PinInfo pin = node.append("b").table().pins().pin("p");
        TablePins pins = node.table().pins();
        site.names(log).stream().filter(slot -> !earlier.contains(slot)).forEach(site::remove);

        Backup backup = new Backup(node.store.under("backups/t"), node.copier(), Site.PLAIN);
        assertRefused(ErrorCode.CORRUPT, () -> backup.run(pin, () -> pins.renew("p")));
    }

    @Test
    void aTablesFolderTakesNoBackup() {
        node.append("a");
        site.start("second").create();
        for (String target : List.of("served", "served/t/inside", "second")) {
            assertRefused(ErrorCode.BAD_REQUEST, () -> node.backup(Site.PLAIN, target));
        }
    }

    private void addMany(int files) {
        Map<String, Long> adds = new TreeMap<>();
        for (int i = 0; i < files; i++) {
            site.put("served/t/file-" + i, "" + i);
            adds.put("file-" + i, (long) ("" + i).length());
        }
        node.commit(new Edit(adds, Set.of()), CommitOptions.NONE);
    }
}
