/** What clients sent and received, and what was done to the coordinators meanwhile. The load writes it and the judge reads it. */
package dev.ledgerline.check.history;
