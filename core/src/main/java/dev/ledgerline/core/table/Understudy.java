package dev.ledgerline.core.table;

import dev.ledgerline.core.commit.KeySearch;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower of a busy table search for a few idempotency keys, as only a sequencer needs to. Its first commits
 * after a takeover would otherwise fetch the footers and filters of every run of keys, one after another. One thread.
 */
final class Understudy {
    private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);
    private static final int KEYS_A_ROUND = 4;

    private final TableLog table;
    private long version = -1;

    Understudy(TableLog table) {
        this.table = table;
    }

    void rehearse() {
        TableState state = table.head().peek();
        Storage storage = table.storage();
        boolean isBusy = version >= 0 && state.version() != version;
        version = state.version();
        if (!isBusy || !storage.store().isRemote() || table.head().leads(state)) {
            return;
        }
        try {
            for (int i = 0; i < KEYS_A_ROUND; i++) {
                new KeySearch(storage, KeySearch.mint(storage.platform())).findIn(state.layout());
            }
        } catch (CorruptException e) {
            LOG.debug("Not searching ahead, and leaving the loss to the sequencer: {}", e.detail());
        }
    }
}
