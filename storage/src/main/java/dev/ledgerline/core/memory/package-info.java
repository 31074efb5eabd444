/** The process's memory: a budget that buffers are reserved from before they are allocated, and one bounded cache. */
package dev.ledgerline.core.memory;
