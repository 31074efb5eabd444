package dev.ledgerline.core.table;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** What a table should hold at each version: a map from path to size, copied for every commit. */
public final class Model {
    public static final int SHIPMENTS = 23;

    private final List<Map<String, Long>> versions = new ArrayList<>(List.of(Map.of()));
    private long nextSize = 1;

    /** A commit. A file's size is also the minimum and maximum of its {@code id} column. */
    public record Edit(Map<String, Long> adds, Set<String> removes) {
        public static Edit add(String path, long size) {
            return new Edit(Map.of(path, size), Set.of());
        }

        public static Edit remove(String path) {
            return new Edit(Map.of(), Set.of(path));
        }

        public byte[] jsonLines(boolean dataChange) {
            StringBuilder lines = new StringBuilder();
            adds.forEach((path, size) -> lines.append(String.format(
                    "{\"add\":{\"path\":\"%s\",\"size\":%d,\"dataChange\":%b,\"stats\":{\"numRecords\":1,"
                            + "\"minValues\":{\"id\":%2$d},\"maxValues\":{\"id\":%2$d}},\"keys\":{\"shipment\":%4$s}}}%n",
                    path, size, dataChange, shipments(size))));
            removes.forEach(path -> lines.append(
                    String.format("{\"remove\":{\"path\":\"%s\",\"dataChange\":%b}}%n", path, dataChange)));
            return lines.toString().getBytes(StandardCharsets.UTF_8);
        }
    }

    /** The keys of a file, if the table has the column {@code shipment}. Some files have none, and some an empty list. */
    public static List<Long> shipments(long size) {
        return size % 7 == 0
                ? null
                : LongStream.range(0, size % 5)
                        .map(i -> (size + i * i) % SHIPMENTS)
                        .boxed()
                        .toList();
    }

    public Model copy() {
        Model copy = new Model();
        copy.versions.addAll(versions.subList(1, versions.size()));
        copy.nextSize = nextSize;
        return copy;
    }

    public long version() {
        return versions.size() - 1L;
    }

    public Map<String, Long> at(long version) {
        return versions.get((int) version);
    }

    public Map<String, Long> newest() {
        return at(version());
    }

    public long apply(Edit edit) {
        return set(applied(newest(), edit));
    }

    public static Map<String, Long> applied(Map<String, Long> files, Edit edit) {
        Map<String, Long> next = new TreeMap<>(files);
        next.keySet().removeAll(edit.removes());
        next.putAll(edit.adds());
        return next;
    }

    public long set(Map<String, Long> files) {
        versions.add(files);
        return version();
    }

    /** Draws from few enough paths that adds often replace live files and revive removed ones. */
    public Edit randomEdit(Random random, int actions, int paths) {
        Edit edit = new Edit(new TreeMap<>(), new TreeSet<>());
        for (int i = 0; i < actions; i++) {
            String path = "part-" + Integer.toHexString(random.nextInt(paths) * 0x9E3779B1) + ".parquet";
            if (!edit.adds().containsKey(path) && !edit.removes().contains(path)) {
                if (newest().containsKey(path) && random.nextInt(3) > 0) {
                    edit.removes().add(path);
                } else {
                    edit.adds().put(path, nextSize++);
                }
            }
        }
        return edit;
    }
}
