package dev.ledgerline.bench.model;

/** A column of the synthetic table; {@code index} is its place in the schema. */
public record Column(int index, String name, Shape shape) {}
