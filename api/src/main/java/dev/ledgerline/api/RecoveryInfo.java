package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A folder that the coordinators have chosen for a recovered table.
 *
 * @param id the incarnation of its log
 * @param version the table's first version, once it has the name
 * @param formerLocation the folder of the table that it replaces, if any
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record RecoveryInfo(
        String id,
        String location,
        @Nullable Long version,
        @Nullable String formerLocation) {}
