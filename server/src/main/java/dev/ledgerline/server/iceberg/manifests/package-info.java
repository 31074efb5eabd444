/** The catalog's second warehouse: real manifests, derived from runs, for engines that plan for themselves. */
package dev.ledgerline.server.iceberg.manifests;
