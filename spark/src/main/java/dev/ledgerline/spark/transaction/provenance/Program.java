package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One party whose reads and commits are remembered. To it, all others are other writers. Thread-safe. */
record Program(String id, Map<Source.Stored, TableMemory> memories, FrameDates frames) {
    Program(String id) {
        this(id, new ConcurrentHashMap<>(), new FrameDates());
    }

    TableMemory memoryOf(TableRef table) {
        return memories.computeIfAbsent(Places.of(table), unused -> new TableMemory());
    }
}
