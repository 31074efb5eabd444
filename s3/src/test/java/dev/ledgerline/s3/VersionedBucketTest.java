package dev.ledgerline.s3;

import static dev.ledgerline.s3.FaultyRelay.PASS;
import static dev.ledgerline.s3.FaultyRelay.error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.HeldUpVacuum;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

class VersionedBucketTest {
    private static final S3Server SERVER = S3Server.inMemory();

    private final FaultyRelay relay = new FaultyRelay(SERVER);
    private final S3Client relayed = relay.newClient();
    private final Store store = S3StoreProvider.open(SERVER.newLocation(), relayed);
    private final String bucket = URI.create(store.location()).getHost();
    private final S3Client client = S3Server.clientFor(SERVER.endpoint());

    VersionedBucketTest() throws IOException {}

    @BeforeEach
    void keepVersions() {
        client.putBucketVersioning(put ->
                put.bucket(bucket).versioningConfiguration(config -> config.status(BucketVersioningStatus.ENABLED)));
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        relayed.close();
        relay.close();
    }

    @Test
    void aCheckedDeleteThatFindsTheBucketVersionedChecksAgainBeforeItTakesTheVersions() {
        storeVersions("file", 2);
        AtomicInteger checks = new AtomicInteger();

        CheckedDelete.run(store, List.of(store.find("file")), () -> checks.incrementAndGet() > 0);

        assertThat(checks).hasValue(2);
        assertThat(versions()).isEmpty();
    }

    @Test
    void aVacuumThatIsHeldUpWhileTheBucketIsEmptiedSparesTheNextTable() {
        HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(store);
    }

    @Test
    void aDeleteLeavesNoVersionOrMarkerAndSparesTheNeighbours() {
        List<String> names = IntStream.range(0, 260).mapToObj(i -> "d/" + i).toList();
        names.forEach(name -> store.create(name, ByteBuffer.allocate(1)));
        client.deleteObject(delete -> delete.bucket(bucket).key("store/d/1"));
        store.create("d/1", ByteBuffer.allocate(2));

        store.delete(List.of("d/10", "absent"));
        store.delete(List.of("d/1", "d/99", "d/150"));

        List<String> gone = List.of("d/1", "d/10", "d/99", "d/150");
        assertThat(versions())
                .containsExactlyInAnyOrderElementsOf(names.stream()
                        .filter(name -> !gone.contains(name))
                        .map(name -> "store/" + name)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void aDeleteTakesEveryVersionOfAKeyAmidWhichAPageEnds(int keys) {
        List<String> names =
                IntStream.range(0, keys).mapToObj(i -> "d/" + i + ".x").toList();
        names.forEach(name -> storeVersions(name, 120 / keys));

        store.delete(names);

        assertThat(versions()).isEmpty();
    }

    @Test
    void aKeyIsDeletedWholeIfTheListingEndsEarlyAmidItsVersions() {
        store.create("first");
        store.delete(List.of("first"));
        storeVersions("file", 120);
        relay.script(
                PASS,
                FaultyRelay.answer(200, "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"));

        store.delete(List.of("file"));

        assertThat(versions()).isEmpty();
    }

    private void storeVersions(String name, int count) {
        for (int i = 0; i < count; i++) {
            client.putObject(put -> put.bucket(bucket).key("store/" + name), RequestBody.fromString("upload " + i));
        }
    }

    @Test
    void vacuumDeletesTheVersionsOfADeadFileThatAMarkerHides() {
        try (TestResources resources = TestResources.create(96 << 20)) {
            Ledger ledger = Ledger.embedded(store, resources.resources());
            Table table = ledger.create("t", TableFixture.DEFINITION.withRetention(Duration.ofSeconds(1)));
            store.create("t/hidden", ByteBuffer.allocate(1));
            TableFixture.commit(table, Edit.add("hidden", 1), true, CommitOptions.NONE);
            TableFixture.commit(table, Edit.remove("hidden"), true, CommitOptions.NONE);
            client.deleteObject(delete -> delete.bucket(bucket).key("store/t/hidden"));

            long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
            while (table.vacuum().run(false, path -> {}).files() == 0) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            ledger.planner().close();
        }

        assertThat(versions()).doesNotContain("store/t/hidden");
    }

    @ParameterizedTest
    @ValueSource(strings = {"write-000000000000001-%s", "source-%s.parquet"})
    void vacuumDeletesTheVersionsOfANoteThatAMarkerHides(String name) {
        String note = "t/_staging/" + name.formatted(new UUID(0, 1));
        try (TestResources resources = TestResources.create(96 << 20)) {
            Ledger ledger = Ledger.embedded(store, resources.resources());
            Table table = ledger.create("t", TableFixture.DEFINITION);
            store.create(note, ByteBuffer.allocate(1));
            client.deleteObject(delete -> delete.bucket(bucket).key("store/" + note));

            table.vacuum().run(false, path -> {});
            ledger.planner().close();
        }

        assertThat(versions()).as("the versions after vacuum").doesNotContain("store/" + note);
    }

    @Test
    void onlyANameThatHasVersionsIsHiddenAlsoBeforeTheFirstDelete() {
        store.create("hidden", ByteBuffer.allocate(1));
        client.deleteObject(delete -> delete.bucket(bucket).key("store/hidden"));

        assertThat(store.hiddenAmong(List.of("hidden", "never"))).containsExactly("hidden");
    }

    @Test
    void namesThatNeverHadAnObjectDoNotCostAListingEach() {
        store.create("first", ByteBuffer.allocate(1));

        store.hiddenAmong(IntStream.range(0, 100).mapToObj(i -> "d/" + i).toList());

        assertThat(relay.requests().size()).isLessThan(50);
    }

    @Test
    void hiddenNamesThatAListingLeavesOutAreFoundAmongManyLiveOnes() {
        IntStream.range(0, 700).forEach(i -> store.create("d/" + i + "-live"));
        List<String> hidden = List.of("d/1", "d/10", "d/17", "d/699");
        for (String name : hidden) {
            store.create(name);
            client.deleteObject(delete -> delete.bucket(bucket).key("store/" + name));
        }
        relay.script(
                FaultyRelay.answer(200, "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"));

        assertThat(store.hiddenAmong(List.of("d/1", "d/10", "d/11", "d/17", "d/2", "d/699")))
                .containsExactlyInAnyOrderElementsOf(hidden);
    }

    @Test
    void aLateCopyOfADeleteSparesTheNextObjectOfThatName() throws IOException {
        store.create("first");
        store.delete(List.of("first"));
        store.create("file");
        AtomicReference<FaultyRelay.Upstream> held = new AtomicReference<>();
        relay.script(PASS, upstream -> {
            held.set(upstream);
            return new byte[0];
        });

        assertThat(store.delete(List.of("file"))).isTrue();
        store.create("file", ByteBuffer.allocate(2));
        held.get().forward();

        assertThat(store.read("file")).hasSize(2);
    }

    @Test
    void aKeyThatAListingLeavesOutIsDeletedAllTheSame() {
        store.create("first");
        store.delete(List.of("first"));
        store.create("file");
        relay.script(
                FaultyRelay.answer(200, "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"));

        store.delete(List.of("file"));

        assertThat(versions()).isEmpty();
    }

    @Test
    void aBucketWhoseVersionsCannotBeDeletedIsRefusedWithTheRemedy() {
        store.create("file");
        relay.script(PASS, error(403, "AccessDenied"));

        assertThatThrownBy(() -> store.delete(List.of("file"))).hasMessageContaining("Grant s3:ListBucketVersions");
    }

    private List<String> versions() {
        ListObjectVersionsResponse all = client.listObjectVersions(list -> list.bucket(bucket));
        return Stream.concat(
                        all.versions().stream().map(one -> one.key()),
                        all.deleteMarkers().stream().map(one -> one.key()))
                .toList();
    }
}
