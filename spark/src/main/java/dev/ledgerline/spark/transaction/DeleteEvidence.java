package dev.ledgerline.spark.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.Json;
import dev.ledgerline.client.ActionSink;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.write.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells a delete from other rewrites by its entries: each partition that it writes to has fewer rows, within the old bounds. */
final class DeleteEvidence {
    /** Each that has ended costs a request. */
    private static final int MOST_FILES = 500;

    /** New rows may lie within the old bounds too, so a writer that says it brings some is believed. */
    private static final Set<String> LABELS_OF_NEW_ROWS = Set.of(Effect.OVERWRITE, Effect.MERGE, "update", "restore");

    private record Rows(JsonNode statistics, long deleted) {
        static Rows of(DataFile file) {
            byte[] text = Objects.requireNonNullElse(file.stats(), "{}").getBytes(UTF_8);
            return new Rows(Json.readRequest(text, JsonNode.class), file.deletedRows());
        }

        long count() {
            return statistics.path("numRecords").asLong() - deleted;
        }
    }

    private DeleteEvidence() {}

    /** False if the log cannot tell. */
    static boolean onlyDeletes(CommitInfo commit, TableRef table) {
        if (commit.kind() == CommitKind.RESTORE || !commit.endsRows()) {
            return false;
        } else if (commit.added() == commit.replaced() && commit.added() == commit.deletionVectors()) {
            return true;
        } else if (commit.mergeKey() != null
                || LABELS_OF_NEW_ROWS.contains(commit.operation())
                || commit.added() + commit.removed() > MOST_FILES) {
            return false;
        }
        List<DataFile> added = new ArrayList<>();
        table.client().actions(commit.version(), new ActionSink() {
            @Override
            public void add(DataFile file) {
                added.add(file);
            }

            @Override
            public void remove(String path, boolean dataChange) {}
        });
        Map<Object, List<Rows>> before = byPartition(table.client().ended(commit.version()).toList().stream()
                .map(file -> table.at(commit.version() - 1).entryOf(file.path()))
                .toList());
        return byPartition(added).entrySet().stream()
                .allMatch(after -> isPartOf(after.getValue(), before.getOrDefault(after.getKey(), List.of())));
    }

    private static Map<Object, List<Rows>> byPartition(List<DataFile> files) {
        return files.stream()
                .collect(Collectors.groupingBy(
                        DataFile::partitionValues, Collectors.mapping(Rows::of, Collectors.toList())));
    }

    private static boolean isPartOf(List<Rows> after, List<Rows> before) {
        return after.stream().mapToLong(Rows::count).sum()
                        < before.stream().mapToLong(Rows::count).sum()
                && after.stream()
                        .allMatch(file -> file.statistics.has("numRecords")
                                && isWithin(file, before, "minValues", -1)
                                && isWithin(file, before, "maxValues", 1));
    }

    private static boolean isWithin(Rows file, List<Rows> before, String side, int outwards) {
        return file.statistics.path(side).properties().stream().allMatch(bound -> before.stream()
                .anyMatch(old -> outwards
                                * compare(
                                        bound.getValue(),
                                        old.statistics.path(side).path(bound.getKey()))
                        <= 0));
    }

    /** Zero unless both are numbers, or both text. */
    private static int compare(JsonNode one, JsonNode other) {
        if (one.isNumber() && other.isNumber()) {
            return one.decimalValue().compareTo(other.decimalValue());
        }
        return one.isTextual() && other.isTextual() ? one.asText().compareTo(other.asText()) : 0;
    }
}
