package dev.ledgerline.core.upkeep.job;

import dev.ledgerline.core.run.RunId;

/** A task that the sequencer has leased out, of the merge or background job {@code job}. */
public record Grant(String kind, RunId job, int task) {}
