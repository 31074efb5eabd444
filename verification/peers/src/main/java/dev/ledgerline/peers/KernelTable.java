package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.Query;
import io.delta.kernel.Operation;
import io.delta.kernel.ScanBuilder;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Snapshot.ChecksumWriteMode;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.expressions.And;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Literal;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.actions.SingleAction;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterable;
import io.delta.kernel.utils.CloseableIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/** Delta Lake through Delta Kernel's default engine. */
final class KernelTable implements TableFormat {
    static final String ENGINE_NAME = "ledgerline-peers";

    private final Scenario scenario;
    private final Path folder;
    private final Engine engine;
    private @Nullable Snapshot opened;

    KernelTable(Scenario scenario) {
        Configuration hadoop = BareFileSystem.configuration();
        hadoop.set("io.delta.kernel.logStore.file.impl", LinkingLogStore.class.getName());
        // Kernel's checkpoints are otherwise not compressed, and their row groups do not fit a small heap.
        hadoop.set("parquet.compression", "SNAPPY");
        hadoop.setInt("parquet.block.size", 32 << 20);
        this.scenario = scenario;
        this.folder = scenario.folder().resolve("table");
        this.engine = DefaultEngine.create(hadoop);
    }

    @Override
    public void build() {
        unchecked(() -> new DeltaBase(scenario, engine, folder).write());
    }

    @Override
    public Writer newWriter() {
        return new Writer() {
            private Optional<Snapshot> latest = Optional.empty();

            @Override
            public void commit(long[] adds, long[] removes) {
                latest = latest.orElseGet(KernelTable.this::load)
                        .buildUpdateTableTransaction(ENGINE_NAME, Operation.WRITE)
                        .build(engine)
                        .commit(engine, actions(adds, removes))
                        .getPostCommitSnapshot();
                latest.filter(snapshot -> snapshot.getStatistics()
                                .getChecksumWriteMode()
                                .equals(Optional.of(ChecksumWriteMode.SIMPLE)))
                        .ifPresent(
                                snapshot -> unchecked(() -> snapshot.writeChecksum(engine, ChecksumWriteMode.SIMPLE)));
            }
        };
    }

    @Override
    public void checkpoint() {
        unchecked(() -> load().writeCheckpoint(engine));
    }

    @Override
    public void plan(Query query, ObjLongConsumer<String> files) {
        if (opened == null) {
            opened = load();
        }
        ScanBuilder builder = opened.getScanBuilder();
        ScanBuilder scan = Range.of(query).stream()
                .map(KernelTable::predicate)
                .reduce(And::new)
                .map(builder::withFilter)
                .orElse(builder);
        unchecked(() -> {
            try (var batches = scan.build().getScanFiles(engine)) {
                while (batches.hasNext()) {
                    try (CloseableIterator<Row> rows = batches.next().getRows()) {
                        rows.forEachRemaining(
                                row -> pass(row.getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL), files));
                    }
                }
            }
        });
    }

    private static void pass(Row add, ObjLongConsumer<String> files) {
        files.accept(
                add.getString(add.getSchema().indexOf("path")),
                add.getLong(add.getSchema().indexOf("size")));
    }

    private static Predicate predicate(Range range) {
        Column column = new Column(range.column().name());
        return new And(
                new Predicate(">=", column, literal(range, range.low())),
                new Predicate("<=", column, literal(range, range.high())));
    }

    private static Literal literal(Range range, long value) {
        if (range.column().equals(Columns.EVENT_DATE)) {
            return Literal.ofDate((int) value);
        }
        return range.column().equals(Columns.EVENT_TIME) ? Literal.ofTimestamp(value) : Literal.ofLong(value);
    }

    /** Made as they are written, so that the comparison's own code holds none of them. */
    private CloseableIterable<Row> actions(long[] adds, long[] removes) {
        return new CloseableIterable<>() {
            @Override
            public CloseableIterator<Row> iterator() {
                DeltaActions actions = new DeltaActions(scenario.table(), SingleAction.FULL_SCHEMA);
                return Utils.toCloseableIterator(IntStream.range(0, removes.length + adds.length)
                        .mapToObj(index -> index < removes.length
                                ? actions.remove(removes[index])
                                : actions.add(adds[index - removes.length]))
                        .iterator());
            }

            @Override
            public void close() {
                // It holds nothing.
            }
        };
    }

    private Snapshot load() {
        return TableManager.loadSnapshot(folder.toString()).build(engine);
    }

    private interface InputOutput {
        void run() throws IOException;
    }

    private static void unchecked(InputOutput work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
