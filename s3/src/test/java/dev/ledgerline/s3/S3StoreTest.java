package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreContract;
import dev.ledgerline.core.table.HeldUpVacuum;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class S3StoreTest extends StoreContract {
    @Override
    protected Store newStore(Resources resources) {
        return Stores.open(S3Server.shared().newLocation(), resources);
    }

    @Test
    void aVacuumThatIsHeldUpWhileTheBucketIsEmptiedSparesTheNextTable() {
        HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(store);
    }

    @Test
    void anObjectThatIsTooLargeToReadWholeIsNotTakenForTroubleWithTheStore() {
        store.create("large", ByteBuffer.allocate(Store.LARGEST_WHOLE_READ_BYTES + 1));

        assertThatThrownBy(() -> store.read("large")).isInstanceOf(CorruptException.class);
    }
}
