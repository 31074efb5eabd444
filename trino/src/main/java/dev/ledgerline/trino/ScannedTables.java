package dev.ledgerline.trino;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Reaches a scan's table by its id, since it may have been renamed after its transaction began. Thread-safe. */
final class ScannedTables {
    private final LedgerlineClient client;
    private final Map<String, String> newNamesById = new ConcurrentHashMap<>();

    ScannedTables(LedgerlineClient client) {
        this.client = client;
    }

    <T> T ask(TableScan scan, Function<TableClient, T> request) {
        String name = newNamesById.getOrDefault(scan.id(), scan.name());
        try {
            return request.apply(client.table(name).withId(scan.id()).withDeletionVectors());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // The refusal tells the new name, unless another table has taken the old one.
            String found = client.tables().stream()
                    .filter(other -> !other.equals(name))
                    .sorted(Comparator.comparing(other -> !e.detail().contains(" " + other)))
                    .filter(other -> hasId(other, scan.id()))
                    .findFirst()
                    .orElseThrow(() -> e);
            newNamesById.put(scan.id(), found);
            return ask(scan, request);
        }
    }

    /** Another table's trouble must not hide this one. */
    private boolean hasId(String name, String id) {
        try {
            return client.table(name).describe().id().equals(id);
        } catch (LedgerlineException e) {
            return false;
        }
    }
}
