package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.TestResources;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** In a bucket that was set back, files are gone although the log knows of no vacuum. */
class RestoreOfLostFilesTest {
    private static final S3Server SERVER = S3Server.inMemory();

    @Test
    void aRestoreMakesNoMissingFileLive() {
        inVersionedBucket((store, table) -> {
            TableFixture.commit(table, Edit.add("taken", 1), true, CommitOptions.NONE);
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

    private static void inVersionedBucket(BiConsumer<Store, Table> test) {
        try (S3Client client = S3Server.clientFor(SERVER.endpoint());
                TestResources resources = TestResources.create(96 << 20)) {
            Store store = S3StoreProvider.open(SERVER.newLocation(), client);
            client.putBucketVersioning(
                    put -> put.bucket(URI.create(store.location()).getHost())
                            .versioningConfiguration(config -> config.status(BucketVersioningStatus.ENABLED)));
            Ledger ledger = Ledger.embedded(store, resources.resources());
            test.accept(store, ledger.create("t", TableFixture.DEFINITION));
            ledger.planner().close();
        }
    }
}
