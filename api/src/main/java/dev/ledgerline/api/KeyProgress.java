package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How far workers have got with the live files that came without keys.
 *
 * @param filesWithoutKeys those that still lack the keys of some key column
 * @param unreadableFiles those among them that workers have failed to read, and will try again
 * @param problem what was wrong with one of those
 * @param hasWorkers whether any worker has lately asked for this table's work
 * @param awaitsCommit whether keys have been filled in that count only from the next version
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record KeyProgress(
        long filesWithoutKeys,
        long unreadableFiles,
        @Nullable String problem,
        boolean hasWorkers,
        boolean awaitsCommit) {}
