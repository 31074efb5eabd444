package dev.ledgerline.rows.data;

import dev.ledgerline.client.ActionSink;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Reads back what a commit did. */
public final class CommittedFiles {
    private CommittedFiles() {}

    public static Set<String> addedPaths(TableClient table, long version) {
        Set<String> paths = new HashSet<>();
        forEachAddedPath(table, version, paths::add);
        return paths;
    }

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
