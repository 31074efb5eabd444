/** Files of this machine: the directory store, and the local disk, which holds spills and may be wiped at any time. */
package dev.ledgerline.core.disk;
