package dev.ledgerline.core.table;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;

/** Lets tests of other packages see a table's state. */
public final class States {
    private States() {}

    public static Storage storageOf(Table table) {
        return table.log().storage();
    }

    public static TableState newestOf(Table table) {
        return table.log().current();
    }
}
