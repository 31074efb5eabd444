/**
 * Adopts others' files as a table. A Delta Lake table takes two passes over its log: the first sorts the actions' keys to
 * learn which action on each file is the newest, and the second feeds only those to the external sort. Other sources go
 * through {@link dev.ledgerline.delta.importer.FileImport}, which reads every footer.
 */
package dev.ledgerline.delta.importer;
