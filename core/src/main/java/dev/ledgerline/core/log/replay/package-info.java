/** Gets from a checkpoint's root and the log to the state at any version, in bounded memory and around damage. */
package dev.ledgerline.core.log.replay;
