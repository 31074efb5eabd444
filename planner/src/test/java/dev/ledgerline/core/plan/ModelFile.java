package dev.ledgerline.core.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.StringJoiner;

/**
 * A data file with real rows, and the statistics that an imperfect writer gathered from them. Keys are column names.
 */
record ModelFile(
        String path,
        List<Map<String, Object>> rows,
        Map<String, Object> partition,
        Integer records,
        Map<String, Object> minimums,
        Map<String, Object> maximums,
        Map<String, Object> nullCounts,
        Map<String, List<Object>> keys) {

    /**
     * @param place from 0 to 1: where in each column's values the file lies
     * @param oddity how likely a null, or a missing statistic, is
     */
    static ModelFile random(String path, double place, double spread, double oddity, Random random) {
        int count = 1 + random.nextInt(3);
        ModelFile file = new ModelFile(
                path,
                new ArrayList<>(),
                new HashMap<>(),
                random.nextDouble() < oddity ? null : count,
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>());
        while (file.rows.size() < count) {
            file.rows.add(new HashMap<>());
        }
        for (ModelColumn column : ModelColumn.ALL) {
            Object value = null;
            for (int row = 0; row < count; row++) {
                if (row == 0 || !column.partition()) {
                    int size = column.values().size();
                    int index = Math.floorMod((int) ((place + spread * random.nextDouble()) * size), size);
                    value = random.nextDouble() < oddity
                            ? null
                            : column.values().get(index);
                }
                file.rows.get(row).put(column.name(), value);
            }
            if (column.partition()) {
                file.partition.put(column.name(), value);
            } else {
                file.gather(column.name(), oddity, random);
            }
        }
        return file;
    }

    void listKeys(String column) {
        keys.put(
                column,
                rows.stream()
                        .map(row -> row.get(column))
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** The same file with one statistic drawn at random, which may or may not contradict the others. */
    ModelFile garbled(Random random) {
        ModelColumn column = ModelCondition.pick(
                ModelColumn.ALL.stream().filter(each -> !each.partition()).toList(), random);
        ModelFile file = copy(List.of(), random.nextInt(6) == 0 ? Integer.valueOf(random.nextInt(2)) : records);
        switch (random.nextInt(3)) {
            case 0 -> file.minimums.put(column.name(), ModelCondition.pick(column.values(), random));
            case 1 -> file.maximums.put(column.name(), ModelCondition.pick(column.values(), random));
            default -> file.nullCounts.put(column.name(), random.nextInt(5));
        }
        return file;
    }

    /** The same file without the statistics that take part in a contradiction. */
    ModelFile trusted() {
        ModelFile file = copy(rows, records);
        List<String> valueless = new ArrayList<>();
        boolean wrongRecords = false;
        for (ModelColumn column : ModelColumn.ALL) {
            String name = column.name();
            Object minimum = minimums.get(name);
            int nulls = (Integer) nullCounts.getOrDefault(name, 0);
            if (records != null && nulls >= records) {
                valueless.add(name);
                wrongRecords |= nulls > records || minimum != null || maximums.containsKey(name);
            }
            boolean isNaN = minimum instanceof Number number && Double.isNaN(number.doubleValue());
            if (valueless.contains(name)
                    || isNaN
                    || (minimum != null && ModelCondition.compareMaximum(maximums.get(name), minimum) < 0)) {
                file.minimums.remove(name);
                file.maximums.remove(name);
            }
        }
        if (wrongRecords) {
            valueless.forEach(file.nullCounts::remove);
        }
        return wrongRecords ? file.copy(rows, null) : file;
    }

    private ModelFile copy(List<Map<String, Object>> knownRows, Integer count) {
        return new ModelFile(
                path,
                knownRows,
                partition,
                count,
                new HashMap<>(minimums),
                new HashMap<>(maximums),
                new HashMap<>(nullCounts),
                new HashMap<>(keys));
    }

    private void gather(String column, double oddity, Random random) {
        List<Object> values = rows.stream()
                .map(row -> row.get(column))
                .filter(Objects::nonNull)
                .sorted(ModelColumn::compare)
                .toList();
        boolean cuts = random.nextBoolean();
        if (!values.isEmpty() && random.nextDouble() >= oddity) {
            minimums.put(column, cuts ? ModelColumn.cut(values.get(0)) : values.get(0));
        }
        if (!values.isEmpty() && random.nextDouble() >= oddity) {
            Object greatest = values.get(values.size() - 1);
            maximums.put(column, cuts ? ModelColumn.cut(greatest) : greatest);
        }
        if (random.nextDouble() >= oddity) {
            nullCounts.put(column, rows.size() - values.size());
        }
    }

    String action() {
        StringJoiner lists = new StringJoiner(",", "{", "}");
        keys.forEach((name, list) -> lists.add(
                "\"" + name + "\":" + list.stream().map(ModelColumn::json).toList()));
        StringJoiner values = new StringJoiner(",", "{", "}");
        partition.forEach((name, value) -> values.add("\"" + name + "\":"
                + (value == null ? (path.hashCode() % 2 == 0 ? "null" : "\"\"") : ModelColumn.json(value.toString()))));
        return "{\"add\":{\"path\":\"" + path + "\",\"size\":1,\"partitionValues\":" + values + ",\"stats\":{"
                + (records == null ? "" : "\"numRecords\":" + records + ",") + "\"minValues\":" + json(minimums)
                + ",\"maxValues\":" + json(maximums) + ",\"nullCount\":" + json(nullCounts) + "},\"keys\":" + lists
                + "}}\n";
    }

    private static String json(Map<String, Object> statistics) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        statistics.forEach((name, value) -> object.add("\"" + name + "\":" + ModelColumn.json(value)));
        return object.toString();
    }
}
