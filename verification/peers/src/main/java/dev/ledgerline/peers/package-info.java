/** Runs Ledgerline and its peers on the same synthetic files and the same cores, and checks all their answers. */
package dev.ledgerline.peers;
