package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KeySetInfo;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.keyset.KeySetBuilder;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Steps that the tests of key sets share. Files have the one column {@code id}. */
final class KeyedFiles {
    private static final int PIECE_BYTES = 1021;

    private KeyedFiles() {}

    static String withKeys(String path, long... ids) {
        return add(path, ids, ",\"keys\":{\"id\":" + Arrays.toString(ids) + "}");
    }

    static String withoutKeys(String path, long... ids) {
        return add(path, ids, "");
    }

    private static String add(String path, long[] ids, String more) {
        return "{\"add\":{\"path\":\"%s\",\"size\":1,\"stats\":{\"minValues\":{\"id\":%d},\"maxValues\":{\"id\":%d}}%s}}\n"
                .formatted(
                        path,
                        LongStream.of(ids).min().orElseThrow(),
                        LongStream.of(ids).max().orElseThrow(),
                        more);
    }

    static String remove(String path) {
        return "{\"remove\":{\"path\":\"" + path + "\"}}\n";
    }

    static Change build(ChangeBuilder builder, String lines) {
        try (builder) {
            builder.readJsonLines(new ByteArrayInputStream(lines.getBytes(UTF_8)));
            return builder.finish();
        }
    }

    static long commit(Table table, String lines, CommitOptions options) {
        return table.commit(build(table.newChange(), lines), options);
    }

    static KeySetInfo keySet(Table table, long... ids) {
        return keySet(table, "id", LongStream.of(ids).mapToObj(Long::toString).collect(Collectors.joining("\n")));
    }

    static KeySetInfo keySet(Table table, String column, String lines) {
        byte[] text = lines.getBytes(UTF_8);
        try (KeySetBuilder set = table.newKeySet(column)) {
            for (int at = 0; at < text.length; at += PIECE_BYTES) {
                set.feed(text, at, Math.min(PIECE_BYTES, text.length - at));
            }
            return set.finish();
        }
    }

    static Set<String> plan(Ledger ledger, String where) {
        View view = ledger.table(TableFixture.NAME).read(At.newest());
        return plan(ledger, new MergeTask(view, where, view.definition(), KeyRange.ALL));
    }

    static Set<String> plan(Ledger ledger, MergeTask task) {
        Condition where = Condition.parse(task.where(), task.columns());
        View all = task.view();
        try (NarrowedFiles kept = ledger.table(TableFixture.NAME).keySets().narrow(all.files(), where, task.range())) {
            View narrowed = new View(
                    all.tableId(), all.version(), all.time(), all.definition(), kept.files(), all.imported(), false);
            return TableFixture.plan(ledger, narrowed, where, task.range()).keySet();
        }
    }
}
