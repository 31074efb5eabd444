/** Merges: a plan cut into tasks, one result for each, and a commit of them all. */
package dev.ledgerline.core.write.merge;
