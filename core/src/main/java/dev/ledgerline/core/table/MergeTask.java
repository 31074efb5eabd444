package dev.ledgerline.core.table;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.plan.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The files of one task: those of {@code view} in {@code range} that {@code where} cannot rule out.
 *
 * @param columns to read {@code where} by, which may name one that was added after the version of {@code view}
 */
public record MergeTask(View view, @Nullable String where, TableDefinition columns, KeyRange range) {}
