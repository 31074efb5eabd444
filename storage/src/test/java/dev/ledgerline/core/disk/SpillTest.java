package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreContract;
import org.junit.jupiter.api.AfterEach;

class SpillTest extends StoreContract {
    private Spill spill;

    @Override
    protected Store newStore(Resources resources) {
        spill = resources.disk().newSpill();
        return spill;
    }

    @AfterEach
    @Override
    protected void close() {
        spill.close();
        super.close();
    }
}
