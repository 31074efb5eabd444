package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.FREE;
import static dev.ledgerline.core.backup.Site.NAME;
import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.format.MigrationTest;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery takes the one table that is meant, whole, or is refused. */
class RecoverySourcesTest {
    private final Site site = new Site();
    private final Node node = site.start().create().append("a", "b");

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "old", "none"})
    void theFolderOfATableThatWasRenamedIsNoSourceForItsOldName(String catalog) {
        site.copy("served/_catalog/", "old/");
        node.table().renameTo("archive", null);
        node.create().append("own");
        site.copy("served/_catalog/", "new/");
        site.copy(catalog + "/", "copy/_catalog/");
        site.copy("served/t/", "copy/t/");

        assertRefused(ErrorCode.NOT_FOUND, () -> node.recover(REPLACE, "copy"));
        assertThat(node.contents()).containsOnlyKeys("own");
        node.recover(REPLACE, "copy/t");
        assertThat(node.contents()).containsOnlyKeys("a", "b");
    }

    @Test
    void norIsThatOfOneThatWasReplaced() {
        site.copy("served/_catalog/", "copy/_catalog/");
        node.recover(REPLACE, "served");
        node.append("later");
        site.copy("served/t/", "copy/t/");

        assertRefused(ErrorCode.NOT_FOUND, () -> node.recover(REPLACE, "copy")).hasMessageContaining("replaced");
    }

    @Test
    void aCopyWithoutACatalogHasAllTablesOfTheNameToChooseFrom() {
        node.table().drop();
        node.create().append("own");
        site.copy("served/t", "copy/t");

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.recover(REPLACE, "copy"))
                .hasMessageContainingAll("copy/t/", "copy/t~");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped", "renamed", "replaced"})
    void theLastTableThatWasDroppedHasNoRivalInTheFirst(String fate) {
        switch (fate) {
            case "dropped" -> node.table().drop();
            case "renamed" -> node.table().renameTo("archive", null);
            default -> {
                node.recover(REPLACE, "served");
                node.table().drop();
            }
        }
        node.create().append("own").table().drop();

        node.recover(FREE, "served");
        assertThat(node.contents()).containsOnlyKeys("own");
    }

    @Test
    void butItHasOneInACopyThatWasPutBack() {
        site.copy("served/t/", "aside/");
        node.table().drop();
        node.create().append("own").table().drop();
        site.remove("served/t/");
        site.copy("aside/", "served/t/");

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.recover(FREE, "served"))
                .hasMessageContainingAll("served/t/", "served/t~");
    }

    @Test
    void aStoreWithBothBackupsAndATableOfTheNameNamesBoth() {
        node.backup(Site.PLAIN, "second");
        Node moved = site.start("second");
        moved.recover(FREE, "second");
        String log = moved.append("c").info().logLocation();

        assertRefused(ErrorCode.BAD_REQUEST, () -> moved.recover(REPLACE, "second"))
                .hasMessageContainingAll("memory/second/t/manifests", log);
        moved.recover(REPLACE, Site.relative(log));
        assertThat(moved.contents()).containsOnlyKeys("a", "b", "c");
        moved.recover(REPLACE, "second/t/manifests");
        assertThat(moved.contents()).containsOnlyKeys("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "copy/t"})
    void aCopyWhoseCatalogKnowsOfLaterCommitsGivesThemUpOnlyIfAsked(String from) {
        site.copy("served/t/", "copy/t/");
        node.append("c", "d", "e").ledger.tidy();
        site.copy("served/_catalog/", "copy/_catalog/");
        Node elsewhere = site.start("elsewhere");

        assertRefused(ErrorCode.CORRUPT, () -> elsewhere.recover(FREE, from)).hasMessageContaining("--version 2");
        elsewhere.recover(new Recover.Options(2L, false, false), from);
        assertThat(elsewhere.contents()).containsOnlyKeys("a", "b");
        assertThat(elsewhere.info().version()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatAnEarlierFormatDroppedComesBackWithItsFiles(boolean isMigrated) {
        MemoryStore old = MigrationTest.oldStore();
        old.names().forEach(name -> site.store.create("old/" + name, ByteBuffer.wrap(old.read(name))));
        if (isMigrated) {
            site.start("old").ledger.migrate();
        }

        CopyReport newest = node.recover(new Recover.Options(null, true, true), "old/dropped")
                .copy();
        CopyReport chosen = node.recover(new Recover.Options(newest.version(), true, true), "old/dropped")
                .copy();
        assertThat(List.of(newest, chosen)).allMatch(report -> report.files() == 1);
    }

    @Test
    void versionsGoOnAboveAllThatTheBackupsName() {
        node.backup();
        node.append("c", "d", "e").backup();
        Node elsewhere = site.start("elsewhere");

        elsewhere.recover(new Recover.Options(2L, false, false));
        assertThat(elsewhere.info().version()).isEqualTo(7);
    }

    @Test
    void andAboveThoseOfADroppedTableWhoseFolderIsGone() {
        node.backup();
        node.append("c", "d", "e").ledger.tidy();
        node.table().drop();
        site.remove("served/t/");

        assertThat(node.recover(FREE).table().version()).isEqualTo(7);
    }

    @Test
    void backupsOfTwoTablesWithOneVersionAreToldApart() {
        String first = node.info().id();
        node.backup();
        node.table().drop();
        node.create().append("x", "y").backup();

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.recover(new Recover.Options(2L, true, false)))
                .hasMessageContainingAll("--backup", first, node.info().id());
        node.recover(REPLACE.withBackup(1L));
        assertThat(node.contents()).containsOnlyKeys("a", "b");
    }

    @Test
    void aTableThatGetsTheNameBeforeTheRecoveryBeginsIsNotReplacedByItsPredecessor() {
        Recoveries recoveries = node.recoveries();
        Node other = site.start();

        assertRefused(ErrorCode.CONFLICT, () -> new Recover(node.copier(), REPLACE)
                .run(
                        node.store.under("served"),
                        NAME,
                        request -> {
                            other.recover(REPLACE, "served");
                            other.append("kept");
                            return recoveries.begin(request);
                        },
                        recoveries::publish));
        assertThat(node.contents()).containsOnlyKeys("a", "b", "kept");
    }

    @Test
    void whatAKilledCreateLeftIsNeitherASourceNorAFolderThatWasPutBack() {
        Node dying = site.start("other");
        dying.store.crashAt(0, Kind.CREATE.of("_catalog/t/9"));
        assertThatThrownBy(dying::create).isInstanceOf(SimulatedCrash.class);
        Node next = site.start("other").create().append("a");
        next.table().drop();

        assertThat(next.create().table().verify().problems()).isEmpty();
        next.recover(REPLACE, "other/t");
        assertThat(next.contents()).containsOnlyKeys("a");
    }
}
