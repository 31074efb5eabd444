package dev.ledgerline.rows.data;

import dev.ledgerline.client.ActionSink;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.util.function.Consumer;

/** Reads back what a commit did. */
public final class CommittedFiles {
    private CommittedFiles() {}

    public static void forEachAddedPath(TableClient table, long version, Consumer<String> action) {
        table.actions(version, new ActionSink() {
            @Override
            public void add(DataFile file) {
                action.accept(file.path());
            }

            @Override
            public void remove(String path, boolean dataChange) {}
        });
    }
}
