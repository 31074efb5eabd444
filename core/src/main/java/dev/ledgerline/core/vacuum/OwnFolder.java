package dev.ledgerline.core.vacuum;

import dev.ledgerline.core.log.Origin;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps vacuum's deletes out of a folder that has replaced the table's, whose log knows nothing of the claim. */
record OwnFolder(Origin origin, Store dataFiles) {
    /** Like {@link Store#delete}. */
    boolean delete(List<String> names) {
        if (!dataFiles.isRemote()) {
            return deleteByFolder(names);
        } else if (dataFiles.keepsVersions()) {
            return deleteAimed(names);
        }
        // Aiming would list every name between the first and the last.
        origin.requireSame();
        return dataFiles.delete(names);
    }

    /** An aimed delete holds each of its folders open. */
    private boolean deleteByFolder(List<String> names) {
        Map<String, List<String>> folders = new LinkedHashMap<>();
        for (String name : names) {
            folders.computeIfAbsent(name.substring(0, name.lastIndexOf('/') + 1), folder -> new ArrayList<>())
                    .add(name);
        }
        boolean settled = true;
        StoreException refusal = null;
        for (List<String> neighbours : folders.values()) {
            try {
                settled &= deleteAimed(neighbours);
            } catch (StoreException e) {
                if (!e.isDenied()) {
                    throw e;
                }
                // The other folders' files still go.
                refusal = e;
            }
        }
        if (refusal != null) {
            throw refusal;
        }
        return settled;
    }

    private boolean deleteAimed(List<String> names) {
        try (Deletion deletion = dataFiles.aimAt(names)) {
            origin.requireSame();
            return deletion.run();
        }
    }
}
