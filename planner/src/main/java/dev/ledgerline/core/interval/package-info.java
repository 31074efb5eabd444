/**
 * Files, blocks, parts and index pages all look alike to a condition: each is an interval of keys. This package reads
 * statistics as intervals and tests thousands of them at a time.
 *
 * <p>Keys that fit 64 bits are held as {@code long}; text and wide decimals as bytes.
 */
package dev.ledgerline.core.interval;
