package dev.ledgerline.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Times stock Java writers, each with a catalog object of its own, on a table in a directory. A commit has ten files,
 * which are links to one that Iceberg wrote. Waits count from when a commit was due, over the second half of the run.
 *
 * <p>Arguments: {@code URI TABLE WRITERS COMMITS_PER_SECOND SECONDS [JDBC_URL WAREHOUSE]}. With the last two, an empty
 * table with the same columns is made in that catalog, and timed instead.
 */
public final class AppendRate {
    private static final int FILES_PER_COMMIT = 10;
    private static final LocalDate DAY = LocalDate.of(2027, 1, 1);

    private final Queue<Long> waitMillis = new ConcurrentLinkedQueue<>();
    private final Map<String, Integer> failures = new ConcurrentHashMap<>();
    private final AtomicLong commits = new AtomicLong();
    private final long start = System.nanoTime();
    private final long spanNanos;

    private AppendRate(long spanNanos) {
        this.spanNanos = spanNanos;
    }

    private record Writer(Table table, DataFile file) {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        TableIdentifier name = TableIdentifier.of("default", arguments[1]);
        boolean isJdbc = arguments.length > 5;
        String uri = arguments[isJdbc ? 5 : 0];
        String warehouse = isJdbc ? arguments[6] : "unused";
        if (isJdbc) {
            Table model = catalog(arguments[0], warehouse).loadTable(name);
            catalog(uri, warehouse).createTable(name, model.schema(), model.spec());
        }
        List<Writer> writers = new ArrayList<>();
        while (writers.size() < Integer.parseInt(arguments[2])) {
            Table table = catalog(uri, warehouse).loadTable(name);
            // Iceberg fails if two writers create it at once.
            Files.createDirectories(Path.of(table.properties().getOrDefault("write.metadata.path", table.location())));
            writers.add(new Writer(table, writeFile(table)));
        }
        new AppendRate(TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[4])))
                .run(writers, TimeUnit.SECONDS.toNanos(1) / Long.parseLong(arguments[3]));
        System.exit(0);
    }

    private static Catalog catalog(String uri, String warehouse) {
        Map<String, String> properties = Map.of(
                "type",
                uri.startsWith("jdbc") ? "jdbc" : "rest",
                "uri",
                uri,
                "warehouse",
                warehouse,
                "io-impl",
                LocalFiles.class.getName(),
                "clients",
                "1");
        return CatalogUtil.buildIcebergCatalog("timed", properties, null);
    }

    private void run(List<Writer> writers, long gapNanos) throws InterruptedException {
        List<Thread> threads = new ArrayList<>();
        for (Writer writer : writers) {
            long first = threads.size() * gapNanos;
            threads.add(new Thread(() -> repeat(writer, first, writers.size() * gapNanos)));
        }
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }
        List<Long> waits = waitMillis.stream().sorted().toList();
        if (waits.isEmpty()) {
            throw new IllegalStateException("Nothing was committed. Is iceberg.appends set? Failures: " + failures);
        }
        System.out.printf(
                "%.1f commits a second, p50 %d ms, p99 %d ms. In all %d commits, and failures %s%n",
                waits.size() * 2e9 / spanNanos,
                waits.get(waits.size() / 2),
                waits.get(waits.size() * 99 / 100),
                commits.get(),
                failures);
    }

    private void repeat(Writer writer, long firstNanos, long gapNanos) {
        for (long due = firstNanos; due < spanNanos && nanos() < spanNanos; due += gapNanos) {
            while (nanos() < due) {
                LockSupport.parkNanos(due - nanos());
            }
            try {
                append(writer);
                commits.incrementAndGet();
                if (nanos() >= spanNanos / 2 && nanos() < spanNanos) {
                    waitMillis.add(TimeUnit.NANOSECONDS.toMillis(nanos() - due));
                }
            } catch (IOException | RuntimeException e) {
                failures.merge(e.getClass().getSimpleName(), 1, Integer::sum);
            }
        }
    }

    private long nanos() {
        return System.nanoTime() - start;
    }

    private static void append(Writer writer) throws IOException {
        AppendFiles append = writer.table.newAppend();
        for (int i = 0; i < FILES_PER_COMMIT; i++) {
            Path link = Files.createLink(Path.of(newLocation(writer.table)), Path.of(writer.file.location()));
            append.appendFile(DataFiles.builder(writer.table.spec())
                    .copy(writer.file)
                    .withPath(link.toString())
                    .build());
        }
        append.commit();
    }

    private static String newLocation(Table table) {
        return table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
    }

    private static DataFile writeFile(Table table) throws IOException {
        GenericRecord row = GenericRecord.create(table.schema());
        table.schema().columns().forEach(column -> row.setField(column.name(), valueOf(column.type())));
        PartitionKey partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(row));
        DataWriter<GenericRecord> file = Parquet.writeData(table.io().newOutputFile(newLocation(table)))
                .forTable(table)
                .withPartition(partition)
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (file) {
            file.write(row);
        }
        return file.toDataFile();
    }

    private static @Nullable Object valueOf(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> true;
            case INTEGER -> 7;
            case LONG -> 7L;
            case FLOAT -> 7f;
            case DOUBLE -> 7d;
            case DECIMAL -> BigDecimal.valueOf(7, ((Types.DecimalType) type).scale());
            case STRING -> "seven";
            case DATE -> DAY;
            case TIMESTAMP ->
                ((Types.TimestampType) type).shouldAdjustToUTC()
                        ? DAY.atStartOfDay().atOffset(ZoneOffset.UTC)
                        : DAY.atStartOfDay();
            default -> null;
        };
    }

    /** Hadoop's local file system starts a process for each file, which would be all that is timed. */
    @SuppressWarnings("serial")
    public static final class LocalFiles implements FileIO {
        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            return org.apache.iceberg.Files.localOutput(path);
        }

        @Override
        public void deleteFile(String path) {
            try {
                Files.deleteIfExists(Path.of(path));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public Map<String, String> properties() {
            return Map.of();
        }
    }
}
