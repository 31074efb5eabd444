/**
 * The load generator: writers, analysts, auditors and merge workers on real sockets. Requests are sent when they are
 * due, whether or not earlier ones have been answered, and their waits count from then.
 */
package dev.ledgerline.bench.load;
