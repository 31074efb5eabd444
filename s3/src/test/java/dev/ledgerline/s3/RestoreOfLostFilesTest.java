package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** In a bucket that was set back, files are gone although the log knows of no vacuum. */
class RestoreOfLostFilesTest {
    private static final S3Server SERVER = S3Server.inMemory();

    private final TestResources resources = TestResources.create(96 << 20);
    private final List<Ledger> ledgers = new ArrayList<>();

    @Test
    void aRestoreMakesNoMissingFileLive() {
        inVersionedBucket((store, before) -> {
            TableFixture.commit(before, Edit.add("taken", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("taken"), true, CommitOptions.NONE);
            Table table = restart(store).table("t");

            assertThatThrownBy(() -> table.restore(1, CommitOptions.NONE)).hasMessageContaining("its file taken");
            assertThat(table.describe(At.newest()).version()).isEqualTo(2);

            store.create("t/taken", ByteBuffer.allocate(1));
            CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("once");
            assertThat(table.restore(1, keyed)).isEqualTo(3);
            store.delete(List.of("t/taken"));
            assertThat(table.restore(1, keyed)).isEqualTo(3);
        });
    }

    @Test
    void norIfVacuumTookTheFirstLiveFileToo() {
        inVersionedBucket((store, table) -> {
            for (String path : List.of("a-taken", "b-taken", "c-kept")) {
                TableFixture.commit(table, Edit.add(path, 1), true, CommitOptions.NONE);
            }
            TableFixture.commit(table, Edit.remove("b-taken"), true, CommitOptions.NONE);
            store.create("t/c-kept", ByteBuffer.allocate(1));

            assertThatThrownBy(() -> table.restore(3, CommitOptions.NONE)).hasMessageContaining("its file b-taken");
        });
    }

    @Test
    void theRemovalOfEverythingCanBeUndoneWhereNoSetBackCanHaveCome() {
        inVersionedBucket((store, table) -> {
            TableFixture.commit(table, Edit.add("elsewhere", 1), true, CommitOptions.NONE);
            TableFixture.commit(table, Edit.remove("elsewhere"), true, CommitOptions.NONE);

            assertThat(table.restore(1, CommitOptions.NONE)).isEqualTo(3);
        });
    }

    @Test
    void theRepeatOfARefusedRestoreNamesTheFileThatWasMissing() {
        inVersionedBucket((store, before) -> {
            TableFixture.commit(before, Edit.add("taken", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("taken"), true, CommitOptions.NONE);
            Table table = restart(store).table("t");
            CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("first");

            assertThatThrownBy(() -> table.restore(1, keyed)).hasMessageContaining("its file taken");
            assertThatThrownBy(() -> restart(store).table("t").restore(1, keyed))
                    .hasMessageContainingAll("its file taken", "another key");

            store.create("t/taken", ByteBuffer.allocate(1));
            assertThatThrownBy(() -> table.restore(1, keyed))
                    .hasMessageContainingAll("its file taken", "was refused at version 2", "another key");
            assertThat(table.restore(1, CommitOptions.NONE.withIdempotencyKey("second")))
                    .isEqualTo(3);
        });
    }

    @Test
    @KnownBug(value = "emptied-table-of-files-elsewhere", failsWith = "its file elsewhere is no longer")
    void theRemovalOfEverythingCanBeUndoneAfterATakeover() {
        inVersionedBucket((store, before) -> {
            TableFixture.commit(before, Edit.add("elsewhere", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("elsewhere"), true, CommitOptions.NONE);
            Table table = restart(store).table("t");

            assertThatCode(() -> table.restore(1, CommitOptions.NONE)).doesNotThrowAnyException();
        });
    }

    @Test
    void orElseOnceOneOfItsEntriesIsCommittedAgain() {
        inVersionedBucket((store, before) -> {
            TableFixture.commit(before, Edit.add("elsewhere", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.add("other", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("elsewhere"), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("other"), true, CommitOptions.NONE);
            Table table = restart(store).table("t");

            TableFixture.commit(table, Edit.add("other", 1), true, CommitOptions.NONE);

            assertThat(table.restore(2, CommitOptions.NONE)).isEqualTo(6);
        });
    }

    @ParameterizedTest(name = "the live entry has a file: {0}")
    @ValueSource(booleans = {false, true})
    void unlessTheTableKeepsItsFilesElsewhere(boolean hasFile) {
        inVersionedBucket((store, table) -> {
            TableFixture.commit(table, Edit.add("a-taken", 1), true, CommitOptions.NONE);
            TableFixture.commit(table, Edit.add("live", 2), true, CommitOptions.NONE);
            TableFixture.commit(table, Edit.remove("a-taken"), true, CommitOptions.NONE);

            if (hasFile) {
                store.create("t/live", ByteBuffer.allocate(1));
                assertThatThrownBy(() -> table.restore(2, CommitOptions.NONE)).hasMessageContaining("its file a-taken");
            } else {
                assertThat(table.restore(2, CommitOptions.NONE)).isEqualTo(4);
            }
        });
    }

    private void inVersionedBucket(BiConsumer<Store, Table> test) {
        try (S3Client client = S3Server.clientFor(SERVER.endpoint())) {
            Store store = S3StoreProvider.open(SERVER.newLocation(), client);
            client.putBucketVersioning(
                    put -> put.bucket(URI.create(store.location()).getHost())
                            .versioningConfiguration(config -> config.status(BucketVersioningStatus.ENABLED)));
            test.accept(store, restart(store).create("t", TableFixture.DEFINITION));
        }
    }

    private Ledger restart(Store store) {
        Ledger ledger = Ledger.embedded(store, resources.resources());
        ledgers.add(ledger);
        return ledger;
    }

    @AfterEach
    void close() {
        ledgers.forEach(ledger -> ledger.planner().close());
        resources.close();
    }
}
