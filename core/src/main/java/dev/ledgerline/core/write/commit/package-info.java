/** The rules by which a change becomes a version, or is refused. */
package dev.ledgerline.core.write.commit;
