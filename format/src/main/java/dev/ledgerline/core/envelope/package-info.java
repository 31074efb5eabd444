/** How the small control objects (slots, roots, bitmaps, merge plans) become checksummed bytes. */
package dev.ledgerline.core.envelope;
