package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.FREE;
import static dev.ledgerline.core.backup.Site.NAME;
import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoverTest {
    private static final long BACKED_UP = 5;
    private static final long HIGHEST = 9;

    private final Site site = new Site();
    private final Node node = site.start().create();
    private Map<String, String> backedUp = Map.of();
    private List<String> entries = List.of();

    @BeforeEach
    void backUpAndGoOn() {
        node.add("a", "first", CommitOptions.NONE.withIdempotencyKey("saved").withEpoch("stream", 7));
        node.append("b", "c").removeEntry("b");
        node.add("d", "rows", CommitOptions.NONE.withIdempotencyKey("unsaved"));
        backedUp = node.contents();
        entries = node.entries();
        node.backup();
        node.add("e", "later", CommitOptions.NONE.withIdempotencyKey("undone").withEpoch("stream", 8));
        node.append("f", "g", "h");
    }

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void everySlotThatIsWrittenWithoutAConditionNamesItsTerm() {
        node.recover(REPLACE);

        assertThat(site.names(Site.relative(node.info().logLocation()) + "/log/"))
                .filteredOn(name -> !name.endsWith("/fence") && !name.endsWith("/000000000000"))
                .isNotEmpty()
                .allMatch(name -> name.matches(".*/log/t0{11}1_0{12}_[0-9a-f]{16}/[0-9]{12}"));
    }

    @Test
    void theTableNeedsNeitherTheBackupNorItsOldFolderAndGoesOn() {
        long version = node.recover(REPLACE).table().version();
        site.remove("backups/");
        site.remove("served/t/");

        Node fresh = site.start();
        assertThat(fresh.entries()).isEqualTo(entries);
        assertThat(fresh.contents()).isEqualTo(backedUp);
        assertThat(fresh.info().definition()).isEqualTo(Site.DEFINITION);
        assertThat(fresh.table().history(Long.MAX_VALUE, 100))
                .extracting(CommitInfo::operation)
                .containsExactly("recover");
        assertThat(fresh.table().verify().problems()).isEmpty();
        assertThat(fresh.add("i", "new")).isEqualTo(version + 1);
        fresh.removeEntry("a");
        fresh.table().restore(version, CommitOptions.NONE);
        fresh.removeEntry("c");
        fresh.outliveRetention();
        assertThat(site.start().contents()).containsEntry("a", "first").doesNotContainKeys("c", "i");
        assertThat(site.names(fresh.folder() + "/c")).isEmpty();
        assertThat(fresh.table().verify().problems()).isEmpty();
    }

    @Test
    void versionsGoOnAboveTheHighestAndAllBeforeHaveExpired() {
        long version = node.recover(REPLACE).table().version();

        assertThat(version).isGreaterThan(HIGHEST + 1).isEqualTo(node.info().version());
        LongStream.range(0, version).forEach(skipped -> {
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.table().read(At.version(skipped)));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.table().commitAt(skipped));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.table().restore(skipped, CommitOptions.NONE));
        });
    }

    @Test
    void aStoreThatHasLostItsLastSlotIsRecoveredWithItAndLeftAsItIs() {
        List<String> slots = site.names(Site.relative(node.info().logLocation()) + "/log/");
        node.append("last");
        Map<String, String> all = node.contents();
        List<String> later = site.names(Site.relative(node.info().logLocation()) + "/log/");
        site.objects().delete(later.subList(slots.size(), later.size()));
        List<String> left = site.names("served/");
        Node elsewhere = site.start("elsewhere");

        new Recover(elsewhere.copier(), Site.FREE)
                .run(
                        elsewhere.store.under(Site.SERVED),
                        NAME,
                        elsewhere.recoveries()::begin,
                        elsewhere.recoveries()::publish);

        assertThat(elsewhere.contents()).isEqualTo(all).containsKey("last");
        assertThat(site.names("served/")).isEqualTo(left);
    }

    @Test
    void theStoreThatItGoesToDecidesWhetherSlotsHaveCopies() {
        TableFixture.markAsOld(site.store.under("old"));

        for (String store : List.of("old", "new")) {
            Node elsewhere = site.start(store);
            elsewhere.recover(Site.FREE);
            elsewhere.append("next");
        }

        assertThat(site.names("old/_catalog/")).noneMatch(name -> name.contains(TableFixture.SLOT_COPY));
        assertThat(site.names("new/_catalog/")).anyMatch(name -> name.contains(TableFixture.SLOT_COPY));
    }

    @Test
    void aNameThatIsTakenNeedsReplace() {
        assertRefused(ErrorCode.CONFLICT, () -> node.recover(FREE)).hasMessageContaining("--replace");
        assertThat(site.names("served/t~")).isEmpty();

        node.table().drop();
        assertThat(node.recover(FREE).table().version()).isGreaterThan(HIGHEST);
        node.append("i");
        assertRefused(ErrorCode.CONFLICT, () -> node.recover(FREE));
    }

    @Test
    void keysAndEpochsAreThoseOfTheBackup() {
        node.recover(REPLACE);
        CommitOptions none = CommitOptions.NONE;

        assertThat(node.commit(
                        Edit.add("a", 5), none.withIdempotencyKey("saved").withEpoch("stream", 7)))
                .isEqualTo(1);
        assertThat(node.commit(Edit.add("d", 4), none.withIdempotencyKey("unsaved")))
                .isEqualTo(BACKED_UP);
        node.add("again", "batch 7", none.withEpoch("stream", 7));
        assertThat(node.contents()).isEqualTo(backedUp);

        node.add("e", "later", none.withIdempotencyKey("undone").withEpoch("stream", 8));
        assertThat(node.contents()).containsEntry("e", "later");
    }

    @Test
    void noWriterOfTheOldTableIsConfirmedWithoutItsFiles() {
        Node writer = site.start();
        Table handle = writer.ledger.table(NAME, writer.info().id());
        String merge = handle.merges().open(MergeRequest.of(null, 1)).id();
        site.put("served/t/late", "rows");
        node.recover(REPLACE);

        assertRefused(
                ErrorCode.NOT_FOUND, () -> TableFixture.commit(handle, Edit.add("late", 4), true, CommitOptions.NONE));
        assertThatThrownBy(() -> writer.commit(Edit.add("late", 4), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);
        assertRefused(ErrorCode.NOT_FOUND, () -> writer.table().merges().commit(merge));
        assertThat(writer.contents()).isEqualTo(backedUp);
    }

    @Test
    void aVacuumThatWasPausedReachesNoRecoveredFile() {
        node.removeEntry("a");
        Node other = site.start();
        node.store.at(0, Kind.DELETE.of("served/t/a"), () -> other.recover(REPLACE));
        assertRefused(ErrorCode.NOT_FOUND, node::outliveRetention);

        assertThat(site.names("served/t/a")).isEmpty();
        assertThat(node.contents()).isEqualTo(backedUp);
    }

    @Test
    void aDeathAtAnyStepShowsTheOldTableOrTheWholeNewOneAndCanBeRepeated() {
        Map<String, String> old = node.contents();
        int steps = 0;
        for (boolean died = true; died; steps++) {
            try (Site fork = site.fork()) {
                Node dying = fork.start();
                dying.store.crashAt(steps, step -> true);
                died = catchThrowable(() -> dying.recover(REPLACE)) != null;
                assertThat(dying.store.hasCrashed()).isEqualTo(died);
                try (Site afterPowerCut = fork.fork()) {
                    assertThat(afterPowerCut.start().contents())
                            .as("death at step %d", steps)
                            .isIn(old, backedUp);
                }

                fork.start().recover(REPLACE);
                try (Site afterPowerCut = fork.fork()) {
                    Node reader = afterPowerCut.start();
                    assertThat(reader.contents())
                            .as("repeat after step %d", steps)
                            .isEqualTo(backedUp);
                    assertThat(reader.append("i").table().verify().problems()).isEmpty();
                }
            }
        }
        assertThat(steps).isGreaterThan(100);
    }

    @Test
    void inANewStoreARepeatAfterAnyStepGoesOnInTheSameFolder() {
        site.remove("served/");
        boolean died = true;
        for (int step = 0; died; step++) {
            try (Site fork = site.fork()) {
                Node dying = fork.start();
                dying.store.crashAt(step, at -> true);
                died = catchThrowable(() -> dying.recover(FREE)) != null;

                Node repeat = fork.start();
                if (repeat.ledger.tables().isEmpty()) {
                    repeat.recover(FREE);
                }
                assertRefused(ErrorCode.CONFLICT, () -> repeat.recover(FREE)).hasMessageContaining("this very copy");
                assertThat(repeat.contents()).as("repeat after step %d", step).isEqualTo(backedUp);
                assertThat(fork.objects().folders("served/"))
                        .filteredOn(name -> name.startsWith("t~"))
                        .hasSize(1);
            }
        }
    }

    @Test
    void aCommitAtAnyStepIsBelowTheRecoveredVersionOrInTheRecoveredTable() {
        AtomicLong committed = new AtomicLong(1);
        for (int step = 0; committed.getAndSet(0) > 0; step++) {
            try (Site fork = site.fork()) {
                Node recovering = fork.start();
                Node writer = fork.start();
                AtomicBoolean isInOldTable = new AtomicBoolean();
                recovering.store.at(step, StoreStep::isWrite, () -> {
                    writer.append("x", "y");
                    committed.set(writer.add("z", "rows"));
                    isInOldTable.set(writer.folder().equals("served/t"));
                });
                long version = recovering.recover(REPLACE).table().version();

                if (isInOldTable.get()) {
                    assertThat(version).as("step %d", step).isGreaterThan(committed.get() + 1);
                    assertThat(writer.contents()).isEqualTo(backedUp);
                } else if (committed.get() > 0) {
                    assertThat(fork.start().contents())
                            .containsAllEntriesOf(backedUp)
                            .containsKey("z");
                }
                assertThat(writer.table().verify().problems())
                        .as("step %d", step)
                        .isEmpty();
            }
        }
    }

    @Test
    void twoCopiesOfItsLastRequestAgreeOnTheVersionAndSkipNoMore() {
        AtomicLong published = new AtomicLong(1);
        for (int step = 0; published.getAndSet(0) > 0; step++) {
            try (Site fork = site.fork()) {
                Node slow = fork.start();
                Node quick = fork.start();
                int skipped = step;
                Recover.Result result = new Recover(slow.copier(), REPLACE)
                        .run(slow.store.under(Site.BACKUPS), Site.NAME, slow.recoveries()::begin, id -> {
                            slow.store.at(skipped, any -> true, () -> {
                                published.set(quick.recoveries().publish(id).version());
                                quick.append("next");
                            });
                            return slow.recoveries().publish(id);
                        });

                if (published.get() > 0) {
                    assertThat(result.table().version()).as("step %d", step).isEqualTo(published.get());
                    assertThat(fork.start().info().version())
                            .as("step %d", step)
                            .isEqualTo(published.get() + 1);
                }
            }
        }
    }

    @Test
    void soTheyDoIfOneKnowsMoreOfADamagedTable() {
        site.remove("served/t/");
        site.remove("served/_catalog/t/0-reached");
        Node quick = site.start();
        AtomicLong published = new AtomicLong();

        new Recover(node.copier(), REPLACE).run(node.store.under(Site.BACKUPS), NAME, node.recoveries()::begin, id -> {
            node.store.at(
                    0,
                    Kind.CREATE.of(id + "/log/"),
                    () -> published.set(quick.recoveries().publish(id).version()));
            return node.recoveries().publish(id);
        });
        assertThat(site.start().info().version()).isEqualTo(published.get()).isGreaterThan(HIGHEST);
    }

    @Test
    void aRecoveryThatWasPausedAtAnyStepUndoesNothingOfOneThatOvertookIt() {
        AtomicBoolean paused = new AtomicBoolean(true);
        for (int step = 0; paused.getAndSet(false); step++) {
            try (Site fork = site.fork()) {
                Node slow = fork.start();
                Node quick = fork.start();
                slow.store.at(
                        step, at -> at.isWrite() && !fork.names("served/t~").isEmpty(), () -> {
                            paused.set(true);
                            quick.recover(REPLACE);
                            quick.append("kept");
                        });
                Throwable failure = catchThrowable(() -> slow.recover(REPLACE));

                assertThat(failure == null || failure instanceof LedgerlineException)
                        .as("%s", failure)
                        .isTrue();
                if (fork.names("served/t~").stream().anyMatch(name -> name.endsWith("/kept"))) {
                    Node reader = fork.start();
                    assertThat(reader.contents())
                            .as("step %d", step)
                            .containsKey("kept")
                            .containsAllEntriesOf(backedUp);
                    assertThat(reader.table().verify().problems())
                            .as("step %d", step)
                            .isEmpty();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"removed", "damaged", "holed"})
    void aTableWhoseLogIsLostIsReplaced(String loss) {
        List<String> log = site.names("served/t/_ledgerline/");
        List<String> slots = log.stream().filter(name -> name.contains("/log/")).toList();
        switch (loss) {
            case "removed" -> site.remove("served/t/");
            case "damaged" -> log.forEach(name -> site.objects().flipBit(name, 10));
            default -> {
                site.objects()
                        .delete(log.stream()
                                .filter(name -> name.contains("/checkpoints/"))
                                .toList());
                site.objects().delete(List.of(slots.get(slots.size() / 2)));
            }
        }

        long version = (loss.equals("holed") ? site.start() : node)
                .recover(REPLACE)
                .table()
                .version();
        assertThat(version).isGreaterThan(HIGHEST);
        assertThat(node.contents()).isEqualTo(backedUp);
        assertThat(site.start().append("i").contents()).containsAllEntriesOf(backedUp);
    }

    @Test
    void aStoppedTableGoesOnFromWhatIsLeftOfItsOwnLog() {
        Map<String, String> before = node.contents();
        node.table().checkpoint(false);
        long lost = node.add("lost", "rows");
        List<String> slots = site.names(Site.relative(node.info().logLocation()) + "/log/").stream()
                .toList();
        site.remove(slots.get(slots.size() - 1));
        site.names("served/_catalog/").stream()
                .filter(name -> name.contains(TableFixture.SLOT_COPY))
                .forEach(site::remove);
        assertRefused(ErrorCode.CORRUPT, () -> node.append("refused"));

        assertRefused(ErrorCode.CORRUPT, () -> node.recover(REPLACE, "served"))
                .hasMessageContaining("--version " + HIGHEST);
        assertThat(node.recover(new Recover.Options(HIGHEST, true, false), "served")
                        .table()
                        .version())
                .isGreaterThan(lost);
        assertThat(node.contents()).isEqualTo(before);
    }

    @Test
    void theLossOfOrDamageToAnyObjectThatItNeedsChangesNothing() {
        Map<String, String> old = node.contents();
        for (String name : site.names("backups/t/")) {
            for (boolean isLost : List.of(true, false)) {
                try (Site fork = site.fork()) {
                    if (isLost) {
                        fork.remove(name);
                    } else {
                        fork.objects().flipBit(name, 1);
                    }
                    Node recovering = fork.start();
                    Throwable failure = catchThrowable(() -> recovering.recover(REPLACE));
                    assertThat(failure == null).as(name).isEqualTo(name.contains("/progress/"));
                    assertThat(recovering.contents()).isEqualTo(failure == null ? backedUp : old);
                }
            }
        }
    }

    @Test
    void importedFilesMoveIntoTheTablesFolder() {
        Node importer = site.start("imports");
        importer.ledger.create(NAME, Site.DEFINITION.withRoot("memory/delta"));
        site.put("delta/old", "imported");
        importer.commitLines("{\"add\":{\"path\":\"old\",\"size\":8,\"root\":\"memory/delta\"}}\n");
        importer.append("own").backup();
        site.remove("delta/");

        importer.recover(REPLACE);
        assertThat(importer.info().root()).isNull();
        assertThat(importer.contents()).isEqualTo(Map.of("old", "imported", "own", "rows of own"));
        assertThat(importer.entries()).noneMatch(entry -> entry.contains("root"));
        importer.removeEntry("old");
        importer.outliveRetention();
        assertThat(site.names(importer.folder() + "/old")).isEmpty();
    }

    @Test
    void aCallerCanPublishOnlyAFinishedFolderThatACoordinatorChose() {
        for (String id : List.of("../t", "0123456789abcdef", "")) {
            assertRefused(ErrorCode.NOT_FOUND, () -> node.recoveries().publish(id));
        }
        String id = node.recoveries()
                .begin(new RecoveryRequest("../../elsewhere", true))
                .id();
        assertRefused(ErrorCode.CONFLICT, () -> node.recoveries().publish(id));
        assertThat(node.info().version()).isEqualTo(HIGHEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot", "snapshot/t", "lone", "lone/t", "served/copy", "served"})
    void aStoreOrAFolderThatWasCopiedByHandIsAdoptedAndLeftAsItIs(String from) {
        site.copy("served/", "snapshot/");
        site.copy("served/t/", "lone/t/");
        site.copy("served/t/", "served/copy/");
        Map<String, String> copied = node.contents();
        List<StoreStep> steps = node.store.recordSteps();

        node.recover(REPLACE, from);
        assertThat(steps)
                .filteredOn(step -> step.kind() == Kind.CREATE || step.kind() == Kind.DELETE)
                .noneMatch(step -> step.name().matches("(snapshot|lone|served/copy)/.*"));
        List.of("snapshot/", "lone/", "served/copy/", "served/t/").forEach(site::remove);
        assertThat(site.start().contents()).isEqualTo(copied);
    }

    @Test
    void aFolderInTheServedStoreThatNoRecordNamesIsAdopted() {
        Node elsewhere = site.start("elsewhere");
        elsewhere.ledger.create("other", Site.DEFINITION);
        site.copy("served/t/", "elsewhere/t/");

        elsewhere.recover(FREE, "elsewhere");
        assertThat(elsewhere.contents()).isEqualTo(node.contents());
    }

    @Test
    void inANewStoreTooAWriterThatKeepsTheNamesFolderIsRefused() {
        Node elsewhere = site.start("elsewhere");
        elsewhere.recover(FREE);
        site.put("elsewhere/t/late", "rows");

        assertRefused(ErrorCode.BAD_REQUEST, () -> elsewhere.commit(Edit.add("late", 4), CommitOptions.NONE))
                .hasMessageContaining(elsewhere.info().location());
        assertThat(elsewhere.contents()).isEqualTo(backedUp);
    }

    @Test
    void aLaterTablesFolderInANewStoreIsNamedWithTheRemedy() {
        node.recover(REPLACE);
        String copy = node.folder().replace("served/", "elsewhere/");
        site.copy(node.folder(), copy);
        Node elsewhere = site.start("elsewhere");

        assertRefused(ErrorCode.NOT_FOUND, elsewhere::info).hasMessageContaining("recover t --from memory/" + copy);
        elsewhere.recover(FREE, copy);
        assertThat(elsewhere.contents()).isEqualTo(backedUp);
    }

    @Test
    void verifyNamesAnEarlierTablesFolderThatWasPutBackUntilItIsRecovered() {
        Map<String, String> earlier = node.contents();
        site.copy("served/t/", "by-hand/");
        node.table().drop();
        node.create().append("next");
        assertThat(node.table().verify().problems()).isEmpty();

        site.remove("served/t/");
        site.copy("by-hand/", "served/t/");

        Node restarted = site.start();
        assertThat(restarted.table().verify().problems())
                .singleElement()
                .asString()
                .contains("recover t --from memory/served/t --replace");
        restarted.recover(REPLACE, "served/t");
        assertThat(restarted.contents()).isEqualTo(earlier);
        assertThat(restarted.table().verify().problems()).isEmpty();
    }

    @Test
    void aDroppedTableIsRecoveredFromItsOwnFolder() {
        Map<String, String> dropped = node.contents();
        node.table().drop();
        node.recover(FREE, "served");
        assertThat(node.contents()).isEqualTo(dropped);
    }

    @Test
    void aHalfCopyIsRefused() {
        site.copy("served/t/_ledgerline/", "half/_ledgerline/");
        assertRefused(ErrorCode.CORRUPT, () -> node.recover(REPLACE, "half")).hasMessageContaining("half/a is missing");

        site.copy("served/t/", "holed/");
        site.objects()
                .delete(site.names("holed/").stream()
                        .filter(name -> name.contains("/checkpoints/"))
                        .toList());
        List<String> slots = site.names("holed/").stream()
                .filter(name -> name.contains("/log/"))
                .toList();
        site.remove(slots.get(4));
        assertRefused(ErrorCode.CORRUPT, () -> node.recover(REPLACE, "holed")).hasMessageContaining("--version 2");
        assertThat(node.info().version()).isEqualTo(HIGHEST);

        node.recover(new Recover.Options(2L, true, false), "holed");
        assertThat(node.contents()).containsOnlyKeys("a", "b");
    }
}
