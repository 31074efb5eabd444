package dev.ledgerline.bench.synth;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The objects that {@code synth} left. No object ever changes, so deleting all others undoes every run since. */
public final class Inventory {
    /** Coordinators delete roots and markers whatever the retention, so those are kept whole. */
    private record Contents(Set<String> names, Map<String, byte[]> whole) {}

    private static final String NAME = "_synth/inventory.json";
    private static final List<String> KEPT_WHOLE = List.of("checkpoints/", "terms/");
    private static final int NAMES_PER_DELETE = 500;
    private static final int DELETERS = 16;

    private final Store table;
    private final Store metadata;
    private final Store milestones;

    public Inventory(Store root, String tableName) {
        Placement placement = Catalog.placementOf(root, tableName);
        this.table = placement.folder(root);
        this.metadata = placement.logFolder(root);
        this.milestones = Catalog.milestoneFolder(root, tableName, placement);
    }

    void take() {
        List<String> names = names();
        Map<String, byte[]> whole = names.stream()
                .filter(name -> KEPT_WHOLE.stream().anyMatch(name::startsWith))
                .collect(Collectors.toMap(name -> name, name -> Objects.requireNonNull(metadata.read(name))));
        table.create(NAME, ByteBuffer.wrap(Json.toBytes(new Contents(Set.copyOf(names), whole))));
    }

    /** Returns how many objects it deleted. No coordinator may be running. If it is cut off, it can be repeated. */
    public int rewind() {
        Contents left = read();
        List<String> present = names();
        Set<String> lost = new HashSet<>(left.names());
        present.forEach(lost::remove);
        for (String name : lost) {
            if (!left.whole().containsKey(name)) {
                throw LedgerlineException.badRequest(
                        name + " is gone from " + metadata.location() + ". Drop the table, and run `synth` again.");
            }
        }
        milestones.delete(milestones.list("", "", Integer.MAX_VALUE));
        List<String> later =
                present.stream().filter(name -> !left.names().contains(name)).toList();
        Threads.forEach(
                "rewind",
                DELETERS,
                (later.size() + NAMES_PER_DELETE - 1) / NAMES_PER_DELETE,
                batch -> metadata.delete(later.subList(
                        batch * NAMES_PER_DELETE, Math.min(later.size(), (batch + 1) * NAMES_PER_DELETE))));
        lost.forEach(root -> metadata.create(root, ByteBuffer.wrap(left.whole().get(root))));
        return later.size();
    }

    private Contents read() {
        byte[] json = table.read(NAME);
        if (json == null) {
            throw LedgerlineException.badRequest(
                    "`synth` left no " + NAME + " in " + table.location() + ". Check --table, or use `bench reset`.");
        }
        try {
            return Json.mapper().readValue(json, Contents.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> names() {
        return metadata.list("", "", Integer.MAX_VALUE);
    }
}
