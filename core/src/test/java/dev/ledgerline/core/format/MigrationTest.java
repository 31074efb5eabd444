package dev.ledgerline.core.format;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store that release 0.3 wrote, whose coordinator was killed. {@code plain} has one commit, {@code dropped} was
 * dropped, and {@code reused} is the second table in its log, with two commits and two refusals.
 */
public class MigrationTest {
    private static final Duration FOR_GOOD = Duration.ofDays(36_500);
    private static final TableDefinition DEFINITION =
            TableFixture.DEFINITION.withRetention(FOR_GOOD).withKeyRetention(FOR_GOOD);

    private final ManualClock clock = new ManualClock(1);
    private final TestResources resources = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline());
    private final List<Ledger> ledgers = new ArrayList<>();
    private FaultyStore store = new FaultyStore(oldStore());

    public static MemoryStore oldStore() {
        return SampleTable.unzip(Path.of("src/test/resources/names-in-format-2.zip"));
    }

    @AfterEach
    void close() {
        stopAll();
        resources.close();
    }

    @Test
    void aStoreThatMayOnlyBeReadIsServedAsItIs() {
        List<String> before = store.objects().names();
        FaultyStore readOnly = store.newProcess();
        readOnly.failAlways(step -> step.kind() == StoreStep.Kind.CREATE || step.kind() == StoreStep.Kind.DELETE);
        Ledger ledger = start(readOnly);

        ledger.migrate();

        assertServesOldTables(ledger);
        assertThat(store.objects().names()).isEqualTo(before);
    }

    @Test
    void aMigrationThatIsKilledAtAnyStepIsFinishedByTheNext() {
        atEveryStep(Ledger::migrate, process -> process.losePower(), () -> {
            assertServesOldTables(start());
            start().migrate();
            assertMigrated();
        });
    }

    @Test
    void aMigrationThatIsPausedAtAnyStepUndoesNothingThatOthersDoMeanwhile() {
        atEveryStep(
                Ledger::migrate,
                process -> {
                    Ledger other = start();
                    other.migrate();
                    other.table("plain").drop();
                    other.create("dropped", DEFINITION);
                },
                () -> assertThat(start().tables()).containsExactly("dropped", "reused"));
    }

    @Test
    void aCreateGetsTheNameOfAnOldDropWhereverTheMigrationOvertakesIt() {
        atEveryStep(
                ledger -> ledger.create("dropped", DEFINITION, "again"), process -> start().migrate(), () -> assertThat(
                                start().create("dropped", DEFINITION, "again").id())
                        .isEqualTo(describe("dropped").id()));
    }

    @Test
    void theKeysAndRefusalsOfOldCreatesAndDropsOutliveTheirLog() {
        Ledger ledger = start();
        String second = ledger.table("reused").id();
        String first = ledger.create("reused", DEFINITION, "first").id();
        assertThat(first).isNotEqualTo(second);

        ledger.table("reused").drop();
        removeFolder("reused");

        assertRefused(ErrorCode.CONFLICT, () -> start().create("reused", DEFINITION, "refused"));
        assertThat(start().create("reused", DEFINITION, "first").id()).isEqualTo(first);
        assertThat(start().create("reused", DEFINITION, "second").id()).isEqualTo(second);
        ledger.create("reused", DEFINITION);
        List.of("a", "b", "c").forEach(path -> add(ledger, "reused", path));
        start().table("reused").drop("drop-first");
        assertRefused(ErrorCode.CONFLICT, () -> start().table("reused").drop("refused-drop", 3L));
        assertThat(describe("reused").version()).isEqualTo(3);
    }

    @Test
    void theNameOfAnOldDropGetsANewFolderWhereverItsCreateIsKilled() {
        atEveryStep(ledger -> ledger.create("dropped", DEFINITION, "again"), FaultyStore::losePower, () -> {
            String id = start().create("dropped", DEFINITION, "again").id();
            start().table("dropped").drop("drop-first");

            assertThat(describe("dropped").id()).isEqualTo(id);
            assertThat(describe("dropped").location()).startsWith("memory/dropped~");
        });
    }

    @Test
    void onlyTheRemovedFolderOfALiveTableIsDamage() {
        start().migrate();
        // As a removal leaves it that is under way, or that a late slot has followed.
        store.objects().delete(List.of("dropped/_ledgerline/" + TableFixture.firstTermSlot(1)));
        removeFolder("plain");

        assertRefused(ErrorCode.NOT_FOUND, () -> describe("dropped"));
        assertThat(start().create("dropped", DEFINITION).describe(At.newest()).version())
                .isZero();
        assertRefused(ErrorCode.CORRUPT, () -> describe("plain")).hasMessageContaining("recover");
    }

    @Test
    void aTableThatIsDamagedOrOutOfReachBlocksNoOtherAndComesBack() {
        String slot = "plain/_ledgerline/" + TableFixture.firstTermSlot(1);
        store.objects().flipBit(slot, 20);
        FaultyStore process = store.newProcess();
        process.failAlways(step -> step.name().startsWith("reused/"));

        start(process).migrate();

        assertThat(new Catalog(store, resources.resources()).isMarked()).isTrue();
        assertRefused(ErrorCode.CORRUPT, () -> describe("plain"));
        store.objects().flipBit(slot, 20);
        assertServesOldTables(start());
        start().migrate();
        assertMigrated();
    }

    @Test
    void aFolderThatIsCopiedInAfterTheMigrationIsNeitherServedNorBuiltOver() {
        start().migrate();
        MemoryStore objects = store.objects();
        objects.list("plain/", "", 100)
                .forEach(name -> objects.create(name.replace("plain/", "copy/"), ByteBuffer.wrap(objects.read(name))));

        assertRefused(ErrorCode.NOT_FOUND, () -> describe("copy")).hasMessageContaining("ledgerline recover copy");
        assertRefused(ErrorCode.BAD_REQUEST, () -> start().create("copy", DEFINITION))
                .hasMessageContaining("ledgerline recover copy");
        assertThat(start().tables()).containsExactly("plain", "reused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"listed", "read", "copied"})
    void aTableThatAnOldCommandWritesAfterTheMigrationIsServed(String how) {
        arriveAfterTheMigration(how.equals("copied") ? 60_000 : 100);

        if (how.equals("read")) {
            assertThat(describe("plain").version()).isOne();
        }
        assertThat(start().tables().contains("plain")).isEqualTo(!how.equals("copied"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void suchATableKeepsItsNameFromOthers(boolean renames) {
        arriveAfterTheMigration(100);

        assertRefused(ErrorCode.CONFLICT, () -> {
            if (renames) {
                start().table("reused").renameTo("plain", null);
            } else {
                start().create("plain", DEFINITION);
            }
        });
        assertThat(describe("plain").version()).isOne();
    }

    @Test
    void suchATableCanBeDroppedAtOnce() {
        arriveAfterTheMigration(100);

        start().tableToEnd("plain", null).drop();

        assertThat(start().tables()).containsExactly("reused");
    }

    @Test
    void suchATableNoticesTheLossOfItsLastSlot() {
        List<String> slots = store.objects().list("plain/_ledgerline/log/", "", 100);
        arriveAfterTheMigration(100);
        assertThat(start().tables()).contains("plain");

        store.objects().delete(slots.subList(slots.size() - 1, slots.size()));

        assertRefused(ErrorCode.CORRUPT, () -> describe("plain"));
    }

    @Test
    void halfACopyThatBeganAsItsTableWasCreatedIsNotServed() {
        copyHalfOfANewTable();

        assertThat(start().tables()).containsExactly("plain", "reused");
    }

    @Test
    void norIsOneWhoseOriginalIsElsewhere() {
        copyHalfOfANewTable();
        removeFolder("plain");

        assertThat(start().tables()).as("the tables beside half a copy").containsExactly("reused");
    }

    @Test
    void norIsOneUntilItHasItsRuns() {
        Path release = Path.of("src/test/resources/releases/307fced9.zip");
        store = new FaultyStore(SampleTable.unzip(release));
        MemoryStore whole = SampleTable.unzip(release);
        arriveAfterTheMigration("t", whole, 100);
        List<String> parts = whole.list("t/_ledgerline/runs/", "", 100);
        store.objects().delete(parts);

        assertThat(start().tables()).isEmpty();

        parts.forEach(name -> store.create(name, ByteBuffer.wrap(whole.read(name))));
        assertThat(start().tables()).containsExactly("t");
    }

    private void copyHalfOfANewTable() {
        List<String> slots = store.objects().list("plain/_ledgerline/log/", "", 100);
        arriveAfterTheMigration(100);
        for (String slot : slots.subList(0, slots.size() - 1)) {
            store.create(
                    slot.replace("plain/", "copy/"),
                    ByteBuffer.wrap(store.objects().read(slot)));
        }
    }

    /** Stores the table {@code plain} anew, so long after the date at which its log says that it was created. */
    private void arriveAfterTheMigration(long delayMillis) {
        arriveAfterTheMigration("plain", oldStore(), delayMillis);
    }

    private void arriveAfterTheMigration(String table, MemoryStore imported, long delayMillis) {
        TableLog old =
                TableLog.open(store, Binding.unpublished(table, Placement.inPlace(table)), resources.resources());
        long createdMillis = old.log().require(old.current().createdSlot()).timeMillis();
        removeFolder(table);
        store.setClock(() -> createdMillis - 60_000);
        start().migrate();
        store.setClock(() -> createdMillis + delayMillis);
        imported.list(table + "/", "", 1000).forEach(name -> store.create(name, ByteBuffer.wrap(imported.read(name))));
    }

    @Test
    void aMigratedTableThatNobodyHasWrittenNoticesTheLossOfItsLastSlot() {
        List<String> slots = store.objects().list("plain/_ledgerline/log/", "", 100);
        start().migrate();

        store.objects().delete(slots.subList(slots.size() - 1, slots.size()));

        assertRefused(ErrorCode.CORRUPT, () -> describe("plain"));
    }

    @Test
    void soDoesOneThatFormat3HasMigrated() {
        List<String> slots = store.objects().list("plain/_ledgerline/log/", "", 100);
        start().migrate();
        store.objects().delete(store.objects().list("_catalog/plain/0-reached", "", 100));
        ByteBuffer mark = ByteBuffer.wrap(
                        store.objects().read("_catalog/_migrated").clone())
                .put(5, (byte) 3);
        CRC32C checksum = new CRC32C();
        checksum.update(mark.array(), 0, mark.limit() - 4);
        store.objects().delete(List.of("_catalog/_migrated"));
        store.create("_catalog/_migrated", mark.putInt(mark.limit() - 4, (int) checksum.getValue()));
        start().migrate();

        store.objects().delete(slots.subList(slots.size() - 1, slots.size()));

        assertRefused(ErrorCode.CORRUPT, () -> describe("plain"));
    }

    @Test
    void aDamagedFormatByteDoesNotGiveATablesNameAway() {
        String slot = "plain/_ledgerline/" + TableFixture.firstTermSlot(0);
        byte[] bytes = store.objects().read(slot).clone();
        bytes[5] = 3;
        store.objects().delete(List.of(slot));
        store.objects().create(slot, ByteBuffer.wrap(bytes));
        start().migrate();

        assertRefused(ErrorCode.CONFLICT, () -> start().create("plain", DEFINITION));
    }

    @Test
    void aTableThatWasDamagedAtTheMigrationCannotVanishLater() {
        String slot = "plain/_ledgerline/" + TableFixture.firstTermSlot(1);
        store.objects().flipBit(slot, 20);
        start().migrate();
        store.objects().flipBit(slot, 20);
        add(start(), "plain", "later");
        removeFolder("plain");

        assertRefused(ErrorCode.CORRUPT, () -> describe("plain"));
    }

    @Test
    void anOldBackupThatIsPutBackInPlaceNeedsRecovering() {
        start().migrate();
        add(start(), "plain", "later");
        removeFolder("plain");
        MemoryStore backup = oldStore();
        backup.list("plain/", "", 100)
                .forEach(name -> store.objects().create(name, ByteBuffer.wrap(backup.read(name))));

        assertRefused(ErrorCode.CORRUPT, () -> describe("plain")).hasMessageContaining("recover");
        assertRefused(ErrorCode.CORRUPT, () -> add(start(), "plain", "anew"));
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSealedFolderThatIsCopiedUnderAnotherNameEndsNoTable() {
        start().table("plain").drop();
        MemoryStore dropped = store.objects();
        stopAll();
        store = new FaultyStore(oldStore());
        dropped.list("plain/", "", 100)
                .forEach(name -> store.create(name.replace("plain/", "copy/"), ByteBuffer.wrap(dropped.read(name))));

        start().migrate();

        assertRefused(ErrorCode.CORRUPT, () -> describe("copy")).hasMessageContaining("recover");
        start().table("copy").drop();
        assertServesOldTables(start());
    }

    @ParameterizedTest(name = "in slot {0}")
    @ValueSource(ints = {3, 4, 6, 8})
    void aSlotThatLandedLateFromAnEarlierLogOfTheFolderIsNoPartOfTheTable(int number) {
        MemoryStore objects = store.objects();
        String slot = "/_ledgerline/" + TableFixture.firstTermSlot(number);
        objects.create("plain" + slot, ByteBuffer.wrap(objects.read("reused" + slot)));
        Ledger ledger = start();
        assertServesOldTables(ledger);

        for (int version = 2; version < 12; version++) {
            assertThat(add(ledger, "plain", "file-" + version)).isEqualTo(version);
            assertThat(describe("plain").liveFiles()).isEqualTo(version);
        }
        assertThat(start().table("plain").verify().problems()).isEmpty();
    }

    @Test
    void aDroppedTableInTheSameLogIsKeptForItsOwnRetention() {
        List<String> held = store.objects().list("reused/_ledgerline/log/", "", 100);
        Ledger ledger = start();
        ledger.table("reused").alter(new TableChange(null, Duration.ofSeconds(10)));

        outliveRetention(ledger, "reused", "before");
        assertThat(store.objects().names()).containsAll(held);

        clock.advance(FOR_GOOD.multipliedBy(2));
        outliveRetention(ledger, "reused", "after");
        assertThat(held).anyMatch(slot -> store.size(slot) < 0);
    }

    private void outliveRetention(Ledger ledger, String table, String prefix) {
        for (int i = 0; i < 8; i++) {
            add(ledger, table, prefix + i);
            ledger.table(table).checkpoint(false);
            clock.advance(Duration.ofHours(1));
            ledger.tidy();
        }
    }

    @Test
    void whatAnOldCoordinatorWouldReadNextIsOfAFormatThatItRefuses() {
        Ledger ledger = start();
        add(ledger, "plain", "b");
        ledger.create("fresh", DEFINITION);

        for (String name : List.of(
                "plain/_ledgerline/" + TableFixture.firstTermSlot(3),
                "fresh/_ledgerline/" + TableFixture.firstTermSlot(0))) {
            assertThat(Envelope.kindOf(store.read(name))).isEqualTo(Envelope.SLOT);
            assertThat(Envelope.formatOf(store.read(name))).isGreaterThan(2);
        }
    }

    /** Each time on the store as the old release left it. */
    private void atEveryStep(Consumer<Ledger> work, Consumer<FaultyStore> fault, Runnable check) {
        int step = 0;
        for (AtomicBoolean struck = new AtomicBoolean(true); struck.getAndSet(false); step++) {
            store = new FaultyStore(oldStore());
            FaultyStore process = store.newProcess();
            process.at(step, any -> true, () -> {
                struck.set(true);
                fault.accept(process);
            });
            try {
                work.accept(start(process));
            } catch (SimulatedCrash e) {
                assertThat(struck).isTrue();
            }
            if (struck.get()) {
                check.run();
            }
            stopAll();
        }
        assertThat(step).isGreaterThan(20);
    }

    private void assertMigrated() {
        Catalog catalog = new Catalog(store.durableObjects(), resources.resources());
        assertThat(catalog.isMarked()).isTrue();
        assertThat(catalog.newest("dropped").placement()).isNull();
        assertThat(List.of("dropped", "plain", "reused")).allMatch(name -> catalog.read(name, 0) != null);
        assertServesOldTables(start());
    }

    private static void assertServesOldTables(Ledger ledger) {
        assertThat(ledger.tables()).containsExactly("plain", "reused");
        assertThat(ledger.table("plain").describe(At.newest()).liveFiles()).isEqualTo(1);
        assertThat(ledger.table("reused").describe(At.newest()).liveFiles()).isEqualTo(2);
        assertThat(ledger.table("reused").describe(At.version(1)).liveFiles()).isEqualTo(1);
        assertRefused(ErrorCode.NOT_FOUND, () -> ledger.table("dropped").describe(At.newest()));
    }

    private static long add(Ledger ledger, String table, String path) {
        return TableFixture.commit(ledger.table(table), Edit.add(path, 1), true, CommitOptions.NONE);
    }

    private TableInfo describe(String table) {
        return start().table(table).describe(At.newest());
    }

    private void removeFolder(String name) {
        store.objects().delete(store.objects().list(name + "/", "", 1000));
    }

    private Ledger start() {
        return start(store.newProcess());
    }

    private Ledger start(FaultyStore process) {
        ledgers.add(Ledger.embedded(process, resources.resources()));
        return ledgers.get(ledgers.size() - 1);
    }

    private void stopAll() {
        ledgers.forEach(ledger -> ledger.planner().close());
        ledgers.clear();
    }
}
