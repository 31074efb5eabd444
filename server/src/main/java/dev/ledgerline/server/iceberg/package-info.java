/** An Iceberg REST catalog that plans scans on the server, and takes appends. */
package dev.ledgerline.server.iceberg;
