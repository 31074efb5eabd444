package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * A stored set of one column's values.
 *
 * @param keys how many distinct values it has
 * @param where the condition that the column has one of them, for a plan, a merge or a commit's read
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record KeySetInfo(String id, long keys, String where) {}
