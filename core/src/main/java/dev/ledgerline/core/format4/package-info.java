/**
 * How the terms of format 4 end, exactly as release 0.4.0 expects it. A store goes on with these objects until its operator
 * switches it. This package is frozen, and is used only through {@code proof.Liveness} and the catalog.
 */
package dev.ledgerline.core.format4;
