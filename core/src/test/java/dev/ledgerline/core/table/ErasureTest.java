package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErasureReport;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.UncommittedFiles;
import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.erasure.Erasure;
import dev.ledgerline.core.upkeep.erasure.MissedErasures;
import dev.ledgerline.core.upkeep.vacuum.TombstoneLimit;
import dev.ledgerline.core.verify.StoredText;
import dev.ledgerline.core.write.commit.Erasures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The coordinators' part of an erasure, on a table whose paths hold the value. */
class ErasureTest {
    private static final String SECRET = "alice@example.org";
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    private static String secret(String name) {
        return "email=" + SECRET + "/" + name + ".parquet";
    }

    private static Erasure erasureBy(Node process) {
        return process.table().erasure(process.ledger.caches(), PATIENCE);
    }

    private static ErasureReport erase(Node process) {
        Erasure erasure = erasureBy(process);
        erasure.prepare();
        erasure.giveUpEarlier();
        erasure.deleteFiles();
        UncommittedFiles page = erasure.sift(List.of(), "");
        while (page.next() != null) {
            page = erasure.sift(
                    page.paths().stream().filter(path -> path.contains(SECRET)).toList(), page.next());
        }
        return erasure.complete(null);
    }

    /** Leaves the value in a tombstone, runs, roots, slots, removal records, a refusal, a merge's plan, notes and files. */
    private void plant() {
        node.commit(Edit.add(secret("vacuumed"), 1));
        node.commit(Edit.remove(secret("vacuumed")));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.append(1);
        assertThat(node.table().vacuum().run(false, path -> {}).files()).isOne();
        node.commit(Edit.add(secret("live"), 2));
        node.append(4);
        assertThatThrownBy(() ->
                        node.send(Edit.remove(secret("absent")), CommitOptions.NONE.withIdempotencyKey("refused")))
                .hasMessageContaining(SECRET);
        Merges merges = node.table().merges();
        merges.abandon(
                merges.open(MergeRequest.of("id = 1", 1).withAuthor(SECRET)).id());
        new WriteNotes(node.table().folder(), cluster.clock)
                .write(node.table().id(), List.of(secret("orphan"), secret("unstored"), "pending.parquet"));
        Stream.of(secret("orphan"), "pending.parquet")
                .forEach(path -> node.table().folder().create(path, ByteBuffer.allocate(1)));
        ManifestFolders manifests = new ManifestFolders(node.table().folder());
        manifests.put(
                manifests.open(cluster.clock.nowMillis() + Duration.ofDays(1).toMillis(), cluster.clock),
                "0.avro",
                ByteBuffer.wrap(SECRET.getBytes(UTF_8)));
        node.commit(Edit.remove(secret("live")));
    }

    private static List<String> traces(Cluster in) {
        return StoredText.holders(in.store.objects(), SECRET);
    }

    @Test
    void noObjectHoldsTheValueAfterwardsAndAllElseStays() {
        plant();
        Edit keyed = Edit.add("keyed", 7);
        CommitOptions once = CommitOptions.NONE.withIdempotencyKey("once").withEpoch("feed", 4);
        long version = node.send(keyed, once);
        cluster.model.apply(keyed);
        assertThat(String.join(" ", traces(cluster)))
                .contains("/log/", "/runs/", ".plan", "_staging/", "0.avro", "live.parquet");

        erase(node);

        assertThat(traces(cluster)).isEmpty();

        assertThat(cluster.hasDataFile("pending.parquet")).isTrue();
        assertThat(new WriteNotes(node.table().folder(), cluster.clock)
                        .anyLists(node.table().id(), "pending.parquet"))
                .isTrue();
        Node fresh = cluster.start();
        assertThat(fresh.files(At.newest())).isEqualTo(cluster.model.newest());
        assertThat(fresh.table().verify().problems()).isEmpty();
        assertThat(fresh.table().describe(At.newest()).epochs()).containsEntry("feed", 4L);
        assertThat(fresh.send(keyed, once)).isEqualTo(version);
        assertThatThrownBy(() ->
                        fresh.send(Edit.remove(secret("absent")), CommitOptions.NONE.withIdempotencyKey("refused")))
                .hasMessageContaining("keeps that outcome")
                .hasMessageNotContaining(SECRET);
        assertThatThrownBy(() -> fresh.files(At.version(version))).hasMessageContaining("erasure");
    }

    @Test
    @KnownBug(value = "late-write-outlives-an-erasure", failsWith = "the objects that hold the value")
    void aSlotThatLandsOnceMoreAfterwardsIsGoneWithinADay() {
        plant();
        String slot = traces(cluster).stream()
                .filter(name -> name.contains("/log/"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = cluster.store.objects().read(slot);
        erase(node);
        cluster.clock.advance(Duration.ofMinutes(10));
        node.ledger.tidy();

        cluster.store.objects().create(slot, ByteBuffer.wrap(bytes));
        assertThat(node.files(At.newest())).isEqualTo(cluster.model.newest());
        cluster.clock.advance(Duration.ofDays(1));
        node.ledger.tidy();

        assertThat(traces(cluster)).as("the objects that hold the value").isEmpty();
    }

    @Test
    void aCrashAtAnyWriteLosesNothingAndARepeatEndsIt() {
        plant();
        for (int writes = 0; ; writes++) {
            try (Cluster twin = cluster.fork()) {
                Node victim = twin.start();
                victim.store.losePowerAt(writes, StoreStep::isWrite);
                if (catchThrowable(() -> erase(victim)) == null) {
                    assertThat(writes).isGreaterThan(40);
                    return;
                }
                Node next = twin.start();
                assertThat(next.files(At.newest()))
                        .as("after %d writes", writes)
                        .isEqualTo(twin.model.newest());
                erase(next);
                assertThat(traces(twin)).as("after %d writes", writes).isEmpty();
                assertThat(twin.start().files(At.newest())).isEqualTo(twin.model.newest());
                assertThat(next.table().verify().problems()).isEmpty();
                assertThat(twin.hasDataFile("pending.parquet")).isTrue();
                assertThatThrownBy(() -> next.send(Edit.add(secret("orphan"), 1), CommitOptions.NONE))
                        .hasMessageContaining("claimed");
            }
        }
    }

    @Test
    void aConcealedPathIsRefusedAsBefore() {
        cluster.store.repeatDeletesWithin(Duration.ofMinutes(15));
        plant();
        erase(node);

        assertThatThrownBy(() -> node.commit(Edit.add(secret("orphan"), 1))).hasMessageContaining("claimed");
        assertThatThrownBy(() -> node.send(Edit.add(secret("live"), 1), CommitOptions.NONE))
                .hasMessageContaining("may land again");
        cluster.clock.advance(Duration.ofHours(1));
        node.table().vacuum().run(false, path -> {});
        assertThatThrownBy(() -> node.send(Edit.add(secret("live"), 1), CommitOptions.NONE))
                .hasMessageContaining("vacuum has deleted");
        cluster.clock.advance(Duration.ofDays(2));
        node.table().vacuum().run(false, path -> {}, new TombstoneLimit(0, Duration.ZERO));
        assertThatThrownBy(() -> node.send(Edit.add(secret("live"), 1), CommitOptions.NONE))
                .hasMessageContaining("may have deleted");
        node.table().folder().create(secret("live"), ByteBuffer.allocate(1));
        node.send(Edit.add(secret("live"), 1), CommitOptions.NONE);
    }

    @Test
    void forgottenPathsLoseTheirEnds() {
        plant();
        node.table().vacuum().run(false, path -> {}, new TombstoneLimit(0, Duration.ZERO));
        assertThat(node.table().log().current().layout().forgottenPaths().first())
                .contains(SECRET);

        erase(node);

        assertThat(traces(cluster)).isEmpty();
    }

    @Test
    void aTagRefusesItAndNothingBringsAGivenUpVersionBack() {
        plant();
        long holder = cluster.model.version() - 1;
        node.table().alter(TableChange.ofTag("year-end", holder));
        assertThatThrownBy(() -> erasureBy(node).prepare()).hasMessageContaining("year-end");
        assertThatThrownBy(() -> new Erasures(node.table().log(), node.table().id()).giveUpEarlier())
                .hasMessageContaining("year-end");
        node.table().alter(TableChange.ofTag("year-end", null));

        erasureBy(node).giveUpEarlier();

        assertThatThrownBy(() -> node.table().restore(holder, CommitOptions.NONE))
                .hasMessageContaining("An erasure has given up");
        assertThatThrownBy(() -> node.table().alter(TableChange.ofTag("late", holder)))
                .hasMessageContaining("An erasure has given up");
    }

    @Test
    void aTagThatComesAtAnyWriteIsKeptOrRefused() {
        plant();
        for (int writes = 0; ; writes += 3) {
            try (Cluster twin = cluster.fork()) {
                Node eraser = twin.start();
                Node tagger = twin.start();
                AtomicLong tagged = new AtomicLong(-1);
                eraser.store.at(writes, StoreStep::isWrite, () -> {
                    tagged.set(tagger.version());
                    tagger.table().alter(TableChange.ofTag("late", tagged.get()));
                });
                Throwable refusal = catchThrowable(() -> erase(eraser));
                if (tagged.get() < 0) {
                    assertThat(refusal).isNull();
                    return;
                } else if (refusal == null) {
                    assertThat(traces(twin)).as("after %d writes", writes).isEmpty();
                }
                assertThat(twin.start().files(At.version(tagged.get())))
                        .as("after %d writes", writes)
                        .isEqualTo(twin.model.newest());
            }
        }
    }

    @Test
    void itWaitsForAMergeAndABackupAndThenNamesThem() {
        node.commit(Edit.add(secret("live"), 2));
        String merge = node.table().merges().open(MergeRequest.of("id = 1", 1)).id();
        node.table().pins().pin("nightly");
        node.commit(Edit.remove(secret("live")));

        assertThatThrownBy(() -> erase(node)).hasMessageContainingAll(merge, "--abandon");
        node.table().merges().abandon(merge);
        assertThatThrownBy(() -> erase(node)).hasMessageContaining("nightly");
        assertThat(cluster.hasDataFile(secret("live"))).isTrue();
        node.table().pins().release("nightly");

        erase(node);
        assertThat(traces(cluster)).isEmpty();
    }

    @Test
    void laterRemovalsDoNotJoinTheErasedOnes() {
        plant();
        erasureBy(node).giveUpEarlier();
        node.table().pins().pin("nightly");
        node.commit(Edit.remove("file-3"));
        node.table().checkpoint(true);

        node.table().vacuum().run(false, path -> {});

        assertThat(cluster.hasDataFile(secret("live"))).isFalse();
        assertThat(cluster.hasDataFile("file-3")).isTrue();
    }

    @Test
    void aVacuumThatWasPausedLeavesNoTombstoneBehindIt() {
        plant();
        erasureBy(node).giveUpEarlier();
        Node paused = cluster.start();
        paused.pauseAt(Kind.DELETE.of("live.parquet"), () -> erase(node));

        paused.table().vacuum().run(false, path -> {});

        assertThat(traces(cluster)).isEmpty();
    }

    @Test
    void aCoordinatorThatDoesNotAnswerIsNamed() {
        plant();
        Node first = cluster.start("first");
        cluster.meet(first, cluster.start("second"));
        assertThat(erase(first).outOfReach()).noneMatch(place -> place.contains("coordinator"));

        first.hearsPings = false;

        assertThat(erase(first).outOfReach()).anyMatch(place -> place.contains("coordinator at second"));
    }

    @Test
    void aCoordinatorThatWasDownClearsItsDiskOnce() {
        plant();
        Node absent = cluster.start();
        LocalDisk disk = absent.resources.resources().disk();
        Function<String, CacheFile> keep = key -> {
            CacheFile file = disk.newCacheFile(LocalFolder.PATHS, "a-run");
            file.append(ByteBuffer.allocate(1));
            file.keepAs(key);
            return file;
        };
        CacheFile before = keep.apply("before");
        erase(node);

        absent.table().maintenance().follow();
        CacheFile after = keep.apply("after");
        new MissedErasures(absent.table().log()).clearIfDue(absent.table().log().current());

        assertThat(List.of(before.isGone(), after.isGone())).containsExactly(true, false);
    }

    @Test
    void anotherErasureMayRunAtAnyWrite() {
        plant();
        for (int writes = 0; ; writes += 2) {
            try (Cluster twin = cluster.fork()) {
                Node paused = twin.start("paused");
                Node sequencer = twin.start("sequencer");
                sequencer.append(1);
                AtomicBoolean hasMet = new AtomicBoolean();
                paused.store.at(writes, StoreStep::isWrite, () -> {
                    hasMet.set(true);
                    erase(sequencer);
                });
                if (catchThrowable(() -> erase(paused)) instanceof LedgerlineException refusal) {
                    assertThat(refusal.code())
                            .as("after %d writes: %s", writes, refusal)
                            .isEqualTo(ErrorCode.BUSY);
                    erase(paused);
                }
                assertThat(traces(twin)).as("after %d writes", writes).isEmpty();
                assertThat(twin.start().files(At.newest())).isEqualTo(twin.model.newest());
                if (!hasMet.get()) {
                    return;
                }
            }
        }
    }

    @Test
    void aTableWithoutCommitsOrOfAnOldStoreCanBeErased() {
        erase(node);
        try (Cluster old = new Cluster(Cluster.DEFINITION, true)) {
            Node process = old.start();
            process.commit(Edit.add(secret("live"), 1));
            process.commit(Edit.remove(secret("live")));

            erase(process);

            assertThat(traces(old)).isEmpty();
            assertThat(process.table().log().current().features().readers()).contains("erasures");
        }
    }

    @Test
    void theFolderOfAnEarlierTableIsNamed() {
        node.append(1);
        node.table().drop();
        node.ledger.create(TableFixture.NAME, Cluster.DEFINITION);

        assertThat(erase(node).outOfReach())
                .filteredOn(place -> place.startsWith("The folder"))
                .singleElement()
                .asString()
                .contains("/t,");
    }

    @Test
    void aLargeCommitIsRefusedForOneConcealedPathAnywhereInIt() {
        plant();
        erase(node);
        Map<String, Long> adds = new TreeMap<>();
        IntStream.range(0, 9000).forEach(i -> adds.put("a" + i, 1L));
        adds.put(secret("live"), 1L);

        assertThatThrownBy(() -> node.send(new Edit(adds, Set.of()), CommitOptions.NONE))
                .hasMessageContainingAll(secret("live"), "vacuum has deleted");
        adds.remove(secret("live"));
        node.send(new Edit(adds, Set.of()), CommitOptions.NONE);
    }

    @Test
    void aSpareThatNoEntryNamesGoes() {
        try (Cluster imported = new Cluster(Cluster.DEFINITION.withRoot("/delta"))) {
            Node process = imported.start();
            process.commit(Edit.add("kept", 1));
            Store spares = process.table().folder().under(SpareRoot.folderFor("/delta"));
            Stream.of("kept", secret("stray")).forEach(path -> spares.create(path, ByteBuffer.allocate(1)));

            erase(process);

            assertThat(traces(imported)).isEmpty();
            assertThat(spares.list("", "", 10)).containsExactly("kept");
        }
    }

    @Test
    void soIsThatOfOneWhichHadAnotherNameBefore() {
        node.append(1);
        node.table().renameTo("b", null);
        node.ledger.table("b").drop();
        node.ledger.create("b", Cluster.DEFINITION).renameTo("c", null);
        Erasure erasure = node.ledger.table("c").erasure(node.ledger.caches(), PATIENCE);

        erasure.giveUpEarlier();

        assertThat(erasure.complete(null).outOfReach())
                .filteredOn(place -> place.startsWith("The folder"))
                .singleElement()
                .asString()
                .contains("/t,");
    }
}
