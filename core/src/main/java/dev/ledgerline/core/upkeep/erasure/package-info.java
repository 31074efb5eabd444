/** Removes every trace of the versions that an erasure has given up from the store and the coordinators' disks. */
package dev.ledgerline.core.upkeep.erasure;
