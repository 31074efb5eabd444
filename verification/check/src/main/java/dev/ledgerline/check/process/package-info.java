/** Coordinators as real processes on this machine, and the faults done to them. */
package dev.ledgerline.check.process;
