/** Gets each write to a table's sequencer, and replaces a sequencer that has gone. */
package dev.ledgerline.core.cluster;
