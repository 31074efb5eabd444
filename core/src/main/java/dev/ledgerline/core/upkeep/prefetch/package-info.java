/** Brings the runs that plans will need to this process ahead of them. */
package dev.ledgerline.core.upkeep.prefetch;
