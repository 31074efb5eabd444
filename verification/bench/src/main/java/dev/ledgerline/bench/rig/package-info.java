/** The test bed: a disposable table, coordinators as real processes on cores of their own, and what they consume. */
package dev.ledgerline.bench.rig;
