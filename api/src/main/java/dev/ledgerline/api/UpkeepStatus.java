package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a table's live files, and how far packing has got with them.
 *
 * @param version the one that was counted
 * @param uncountedFiles those that the other figures leave out, while a large change is being counted
 * @param smallFiles those under half of the target size
 * @param backlogFiles the small files that automatic upkeep is due to pack. Others wait for company
 * @param hasWorkers whether any worker has lately asked for this table's work
 * @param problem why some files were lately left unpacked
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record UpkeepStatus(
        long version,
        long uncountedFiles,
        long bytes,
        long smallFiles,
        long backlogFiles,
        boolean hasWorkers,
        @Nullable String problem) {}
