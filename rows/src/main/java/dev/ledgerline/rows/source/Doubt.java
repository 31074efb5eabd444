package dev.ledgerline.rows.source;

/** A row with two readings, which is refused unless the rest of its file rules one out. */
record Doubt(long line, BadValue refusal) {}
