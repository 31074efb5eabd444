package dev.ledgerline.cli;

import dev.ledgerline.api.schema.Comments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Comments, for {@code create} and {@code alter}. */
final class CommentOptions {
    @Option(names = "--comment", paramLabel = "TEXT", description = "Says what the table holds. '' removes it.")
    private @Nullable String table;

    @Option(
            names = "--column-comment",
            paramLabel = "COLUMN=TEXT",
            description = "Says what a column, or a struct's field, holds. COLUMN= removes it.")
    private List<String> columns = new ArrayList<>();

    Map<String, @Nullable String> properties() {
        return table == null ? Map.of() : Collections.singletonMap(Comments.KEY, table.isEmpty() ? null : table);
    }

    Map<String, @Nullable String> ofColumns() {
        return Columns.comments(columns);
    }
}
