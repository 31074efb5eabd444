package dev.ledgerline.trino;

import dev.ledgerline.client.DataFile;

/** The row groups of a file that begin in a range of its bytes. */
record FilePiece(DataFile file, long start, long length) {}
