package dev.ledgerline.core.sort;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lines spelled exactly as they should come back, by path, so that the expected answer needs no parser. */
final class RandomActions {
    private static final int COLUMNS = 12;
    private static final List<String> TYPES = List.of("long", "string", "double", "decimal(30,2)");
    private static final List<String> FOLDERS = List.of("", "a/", "day=2026-12-01/part-", "é/", "\uFFFD/", "😀/");

    static final TableDefinition TABLE = TableDefinition.of(
            IntStream.range(0, COLUMNS)
                    .mapToObj(i -> Field.of("c" + i, DataType.parse(TYPES.get(i % TYPES.size()))))
                    .toList(),
            List.of("c0"));

    final SortedMap<String, String> adds = byPath();
    final SortedMap<String, String> removes = byPath();
    private final Random random;

    RandomActions(long seed, int count) {
        random = new Random(seed);
        while (adds.size() + removes.size() < count) {
            String path = FOLDERS.get(random.nextInt(FOLDERS.size()))
                    + Long.toString(random.nextLong() >>> random.nextInt(64), 36);
            if (adds.containsKey(path) || removes.containsKey(path)) {
                continue;
            }
            if (random.nextBoolean()) {
                adds.put(path, add(path));
            } else {
                removes.put(path, remove(path));
            }
        }
    }

    static String remove(String path) {
        return "{\"remove\":{\"path\":\"" + path + "\"}}\n";
    }

    byte[] shuffled() {
        List<String> lines = new ArrayList<>(adds.values());
        lines.addAll(removes.values());
        Collections.shuffle(lines, random);
        return String.join("", lines).getBytes(UTF_8);
    }

    private String add(String path) {
        String stats = random.nextInt(10) == 0
                ? ""
                : ",'stats':{'numRecords':" + random.nextInt(1000) + bounds("minValues") + bounds("maxValues") + "}";
        return ("{'add':{'path':'" + path + "','size':" + random.nextInt(1 << 30) + ",'partitionValues':{'c0':'"
                        + random.nextInt(5) + "'}" + stats + "}}\n")
                .replace('\'', '"');
    }

    private String bounds(String section) {
        String members = IntStream.range(0, COLUMNS)
                .filter(column -> random.nextInt(5) > 0)
                .mapToObj(column -> "'c" + column + "':" + value(column))
                .collect(Collectors.joining(","));
        return members.isEmpty() ? "" : ",'" + section + "':{" + members + "}";
    }

    private String value(int column) {
        return switch (TYPES.get(column % TYPES.size())) {
            case "long" -> "" + random.nextLong();
            case "string" -> "'" + Long.toHexString(random.nextLong()) + "'";
            case "double" -> "" + random.nextInt(1000) / 8.0;
            default -> random.nextLong() + "123.45";
        };
    }

    private static SortedMap<String, String> byPath() {
        return new TreeMap<>((a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8)));
    }
}
