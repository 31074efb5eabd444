/** Hands the tasks of merges and of background jobs to workers, under one kind of lease. */
package dev.ledgerline.core.upkeep.job;
