package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.plan.KeyRange;
import java.io.IOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of a plan. Its token says all that is needed to serve it, so coordinators keep no state for a plan and any
 * of them can serve any page. A forged token asks for nothing that its sender could not ask for anyway.
 *
 * @param filter Iceberg's JSON
 * @param columns the positions of those that the scan reads, as bits in hexadecimal. Null stands for all
 * @param lists likewise, those in which it reads a list or a map of structs
 * @param namesAreOfVersion whether the filter is known to name the columns of this version
 * @param guard null if only a handle that the plan suits can have asked for it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record PlanTask(
        String tableId,
        long version,
        String filter,
        @Nullable String columns,
        @Nullable String lists,
        Reader reader,
        boolean namesAreOfVersion,
        @Nullable HandleGuard guard,
        @Nullable String from,
        @Nullable String to) {
    PlanTask {
        // An older coordinator's token names none.
        reader = Objects.requireNonNullElse(reader, Reader.LIKE_SPARK);
    }

    static String spell(BitSet columns) {
        return HexFormat.of().formatHex(columns.toByteArray());
    }

    BitSet selectedAmong(int tableColumns) {
        return positionsIn(columns, tableColumns);
    }

    BitSet listsAmong(int tableColumns) {
        return positionsIn(lists, tableColumns);
    }

    private static BitSet positionsIn(@Nullable String columns, int tableColumns) {
        if (columns != null) {
            return BitSet.valueOf(HexFormat.of().parseHex(columns));
        }
        BitSet all = new BitSet();
        all.set(0, tableColumns);
        return all;
    }

    PlanTask within(@Nullable String first, @Nullable String end) {
        return new PlanTask(tableId, version, filter, columns, lists, reader, namesAreOfVersion, guard, first, end);
    }

    KeyRange range() {
        return new KeyRange(from, to);
    }

    String toToken() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Json.toBytes(this));
    }

    static PlanTask fromToken(String token) {
        try {
            PlanTask task = Json.mapper().readValue(Base64.getUrlDecoder().decode(token), PlanTask.class);
            if (task != null && task.tableId != null && task.filter != null) {
                HexFormat.of().parseHex(Objects.requireNonNullElse(task.columns, ""));
                HexFormat.of().parseHex(Objects.requireNonNullElse(task.lists, ""));
                return task;
            }
        } catch (IOException | IllegalArgumentException malformed) {
            // Refused below.
        }
        throw LedgerlineException.badRequest("\"plan-task\" is not one that a plan gave out. Plan the scan again.");
    }
}
