package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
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
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** In a bucket that was set back, files are gone although the log knows of no vacuum. */
class RestoreOfLostFilesTest {
    private static final S3Server SERVER = S3Server.inMemory();

    private final TestResources resources = TestResources.create(96 << 20);
    private final List<Ledger> ledgers = new ArrayList<>();

    private static void commitAndLose(Store store, Table table, String... paths) {
        for (String path : paths) {
            store.create("t/" + path, ByteBuffer.allocate(1));
            TableFixture.commit(table, Edit.add(path, 1), true, CommitOptions.NONE);
            store.delete(List.of("t/" + path));
        }
    }

    @Test
    void aRestoreMakesNoMissingFileLive() {
        inVersionedBucket(true, (store, table) -> {
            commitAndLose(store, table, "taken");
            TableFixture.commit(table, Edit.remove("taken"), true, CommitOptions.NONE);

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
    void norIfVacuumTookEveryLiveFileToo() {
        inVersionedBucket(true, (store, table) -> {
            commitAndLose(store, table, "a-taken", "b-taken", "c-taken");
            TableFixture.commit(table, Edit.remove("b-taken"), true, CommitOptions.NONE);

            assertThatThrownBy(() -> table.restore(3, CommitOptions.NONE)).hasMessageContaining("its file b-taken");
        });
    }

    @Test
    void theRepeatOfARefusedRestoreNamesTheFileThatWasMissing() {
        inVersionedBucket(true, (store, before) -> {
            commitAndLose(store, before, "taken");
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
    void anEmptiedTableThatKeepsItsFilesElsewhereIsRestoredAfterATakeover() {
        inVersionedBucket(false, (store, before) -> {
            TableFixture.commit(before, Edit.add("elsewhere", 1), true, CommitOptions.NONE);
            TableFixture.commit(before, Edit.remove("elsewhere"), true, CommitOptions.NONE);

            assertThat(restart(store).table("t").restore(1, CommitOptions.NONE)).isEqualTo(3);
        });
    }

    private void inVersionedBucket(boolean requiresFiles, BiConsumer<Store, Table> test) {
        try (S3Client client = S3Server.clientFor(SERVER.endpoint())) {
            Store store = S3StoreProvider.open(SERVER.newLocation(), client);
            client.putBucketVersioning(
                    put -> put.bucket(URI.create(store.location()).getHost())
                            .versioningConfiguration(config -> config.status(BucketVersioningStatus.ENABLED)));
            test.accept(store, restart(store).create("t", TableFixture.DEFINITION.requiringFiles(requiresFiles)));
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
