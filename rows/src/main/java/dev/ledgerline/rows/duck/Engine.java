package dev.ledgerline.rows.duck;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a private in-memory DuckDB database that spills to a scratch folder, works in UTC and never
 * downloads an extension. One thread at a time may use it.
 */
public final class Engine implements AutoCloseable {
    /** Names DuckDB's memory limit, such as {@code 4GiB}. Its default is 80% of the machine's memory. */
    public static final String MEMORY_VARIABLE = "LEDGERLINE_ROWS_MEMORY";

    private static final int INLINE_TEXTS = 4;

    private static final int FILES_PER_THREAD = 16;
    private static final long BYTES_PER_THREAD = 256 << 10;
    private static final Pattern WRAPPING = Pattern.compile(
            "^(?:(?:Invalid Input Error|Error): |Attempting to execute an unsuccessful[^\\n]*\\n)+|\\n\\nLINE \\d+:[\\s\\S]*");

    private final DuckDBConnection connection;
    private final Scratch scratch;
    private final List<String> lists = new ArrayList<>();
    private List<Path> reach = List.of();
    private int threads = 1;
    private int names;
    private boolean streaming;

    /** Reads the current row. */
    @FunctionalInterface
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    /** Uses a JDBC object, which is closed afterwards. */
    @FunctionalInterface
    public interface Use<T> {
        void accept(T resource) throws SQLException;
    }

    private Engine(DuckDBConnection connection, Scratch scratch) {
        this.connection = connection;
        this.scratch = scratch;
    }

    public static Engine open() {
        return open(System.getenv(MEMORY_VARIABLE));
    }

    /** One with a single thread, until it is told to {@link #expect} more. Waking others would cost each statement more. */
    public static Engine openSmall() {
        return open(System.getenv(MEMORY_VARIABLE), 1);
    }

    static Engine open(@Nullable String memory) {
        return open(memory, Integer.MAX_VALUE);
    }

    /**
     * One that leaves part of the machine to others.
     *
     * @param memory DuckDB's limit, such as {@code 2GiB}, or null for its default
     */
    public static Engine open(@Nullable String memory, int mostThreads) {
        Scratch scratch = new Scratch();
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("temp_directory", scratch.newPath().toString());
        settings.setProperty(
                "threads",
                Integer.toString(Math.min(mostThreads, Runtime.getRuntime().availableProcessors())));
        if (memory != null) {
            settings.setProperty("memory_limit", memory);
        }
        try {
            DuckDBConnection connection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
            Engine engine = new Engine(connection, scratch);
            engine.execute("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'");
            engine.execute("SET GLOBAL enable_geoparquet_conversion = false");
            return engine;
        } catch (SQLException e) {
            scratch.close();
            // Not a bad request, for which a worker would end the merge: no statement has run yet.
            String setting = memory == null ? "" : " " + MEMORY_VARIABLE + " is '" + memory + "'.";
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "DuckDB cannot start." + setting + " " + failure(e).detail(),
                    e);
        }
    }

    public Scratch scratch() {
        return scratch;
    }

    /** Gives an engine that was {@linkplain #openSmall opened small} threads for reading so much. */
    public void expect(int files, long bytes) {
        long wanted = Math.min(
                Runtime.getRuntime().availableProcessors(), 1 + files / FILES_PER_THREAD + bytes / BYTES_PER_THREAD);
        if (wanted > threads) {
            threads = (int) wanted;
            execute("SET threads = " + threads);
        }
    }

    /** From now on, and for good, SQL reaches no file outside these folders and the scratch folder. */
    public void confineTo(List<Path> folders) {
        reach = Stream.concat(folders.stream().filter(Files::isDirectory), Stream.of(scratch.folder()))
                .map(Engine::realPathOf)
                .toList();
        execute("SET allowed_directories = [%s]; SET enable_external_access = false"
                .formatted(Sql.list(reach, folder -> Sql.text(folder.toString()))));
    }

    /** For a confined engine: the file itself, or a copy if a link leads to it from beyond those folders. */
    public Path withinReach(Path file) {
        try {
            return reach.stream().anyMatch(realPathOf(file)::startsWith) ? file : Files.copy(file, scratch.newPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path realPathOf(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A name for a table or variable. No Ledgerline table can have it. */
    public String newName() {
        return "ledgerline$" + ++names;
    }

    public void execute(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /**
     * Reads a result of any length as it is computed. Nothing else may run on this connection until {@code reader}
     * returns.
     *
     * @return false if the query failed before its first row: the driver then loses the cause, which {@link #read}
     *     gives
     */
    public boolean tryStream(String sql, Use<ResultSet> reader) {
        try {
            query(sql, true, reader);
            return true;
        } catch (LedgerlineException e) {
            if (e.detail().equals("Invalid result set")) {
                return false;
            }
            throw e;
        }
    }

    /** Runs a query again whose streamed result has failed without a cause, which it then throws. Otherwise it returns what to throw. */
    public LedgerlineException failureOf(String sql) {
        read("SELECT max(hash(COLUMNS(*))) FROM query(" + Sql.text(sql) + ")", rows -> {});
        return new LedgerlineException(ErrorCode.INTERNAL, "The query failed, but not when repeated. Run it again.");
    }

    /** A statement whose result is computed a little ahead of its reader. The caller closes it. */
    DuckDBPreparedStatement prepareStream(String sql) throws SQLException {
        setStreaming(true, "4MB");
        return (DuckDBPreparedStatement) connection.prepareStatement(sql);
    }

    private void setStreaming(boolean stream, String buffer) {
        if (streaming != stream) {
            execute("SET streaming_buffer_size = '" + buffer + "'; SET " + DuckDBDriver.JDBC_STREAM_RESULTS + " = "
                    + stream);
            streaming = stream;
        }
    }

    /** Computes a whole result in memory, and reads it. */
    public void read(String sql, Use<ResultSet> reader, String... parameters) {
        query(sql, false, reader, parameters);
    }

    private void query(String sql, boolean stream, Use<ResultSet> reader, String... parameters) {
        // With the default buffer, most cores would wait for the reader of a wide result.
        setStreaming(stream, "128MB");
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setString(i + 1, parameters[i]);
            }
            try (ResultSet rows = statement.executeQuery()) {
                reader.accept(rows);
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    public void forEachRow(String sql, Use<ResultSet> action, String... parameters) {
        read(
                sql,
                rows -> {
                    while (rows.next()) {
                        action.accept(rows);
                    }
                },
                parameters);
    }

    public <T> List<T> list(String sql, RowMapper<T> mapper, String... parameters) {
        List<T> values = new ArrayList<>();
        forEachRow(sql, row -> values.add(mapper.map(row)), parameters);
        return values;
    }

    /** Describes each column of a query, given its name and DuckDB's name for its type, without running it. */
    public <T> List<T> columnsOf(String sql, BiFunction<String, String, T> describe) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            ResultSetMetaData shape = statement.getMetaData();
            List<T> columns = new ArrayList<>();
            for (int i = 1; i <= shape.getColumnCount(); i++) {
                columns.add(describe.apply(shape.getColumnLabel(i), shape.getColumnTypeName(i)));
            }
            return columns;
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** The one number that a query yields. */
    public long number(String sql) {
        return list(sql, row -> row.getLong(1)).get(0);
    }

    /** The one text that a query yields. */
    public String text(String sql, String... parameters) {
        return list(sql, row -> row.getString(1), parameters).get(0);
    }

    /** Creates a table from a query and returns its name. */
    public String keep(String select) {
        String table = newName();
        execute("CREATE TABLE " + table + " AS " + select);
        return table;
    }

    /** Creates an empty table with these column declarations, and returns its name. */
    public String create(String columns) {
        String table = newName();
        execute("CREATE TABLE " + table + " (" + columns + ")");
        return table;
    }

    /** Creates a table with these column declarations, lets {@code filler} append its rows, and returns its name. */
    public String fill(String columns, Use<DuckDBAppender> filler) {
        String table = create(columns);
        append(connection, table, filler);
        return table;
    }

    /** Appends rows in a transaction of their own. Unlike the other methods, any number of threads may call it. */
    public void appendConcurrently(String table, Use<DuckDBAppender> filler) {
        try (DuckDBConnection own = connection.duplicate();
                Statement transaction = own.createStatement()) {
            transaction.execute("BEGIN");
            append(own, table, filler);
            transaction.execute("COMMIT");
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private static void append(DuckDBConnection connection, String table, Use<DuckDBAppender> filler) {
        try (DuckDBAppender appender = connection.createAppender(table)) {
            filler.accept(appender);
            appender.flush();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Makes a function from text to text callable in SQL, from any thread, and returns its name. Null gives null. */
    public String define(UnaryOperator<String> function) {
        String name = newName();
        try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(name)
                    .withParameter(String.class)
                    .withReturnType(String.class)
                    .withNullInNullOut()
                    .withFunction(function)
                    .register(connection);
            return name;
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** The same for a function that gives a table. */
    String defineTable(DuckDBTableFunction<?, ?, ?> function) {
        String name = newName();
        try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
            builder.withName(name)
                    .withProjectionPushdown()
                    .withFunction(function)
                    .register(connection);
            return name;
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Frees what is behind the expressions that {@link #constantList} and {@link #fileList} have given. */
    void forgetLists() {
        lists.forEach(list -> execute("RESET VARIABLE " + list));
        lists.clear();
    }

    /** An expression for a list of texts, which keeps the SQL short however long the list is. */
    public String constantList(List<? extends @Nullable String> texts) {
        return constantList(texts, "item");
    }

    /** The files as an argument of DuckDB's readers. In this form no character of a name is a wildcard. */
    public String fileList(List<Path> files) {
        return constantList(
                files.stream().map(file -> file.toAbsolutePath().toString()).toList(), "{filename: item}");
    }

    private String constantList(List<? extends @Nullable String> texts, String element) {
        // A variable takes three statements. SQL cannot spell a NUL.
        if (texts.size() <= INLINE_TEXTS && texts.stream().noneMatch(text -> text != null && text.contains("\0"))) {
            return "list_transform([%s]::VARCHAR[], lambda item: %s)"
                    .formatted(Sql.list(texts, text -> text == null ? "NULL" : Sql.text(text)), element);
        }
        String table = fill("item VARCHAR", rows -> {
            for (String text : texts) {
                rows.beginRow().append(text).endRow();
            }
        });
        execute("SET VARIABLE %1$s = (SELECT list(%2$s ORDER BY rowid) FROM %1$s); DROP TABLE %1$s"
                .formatted(table, element));
        lists.add(table);
        return "getvariable('" + table + "')";
    }

    @Override
    public void close() {
        try (scratch) {
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    static LedgerlineException failure(SQLException cause) {
        String message = WRAPPING.matcher(Objects.toString(cause.getMessage())).replaceAll("");
        if (message.startsWith("Out of Memory Error")) {
            return new LedgerlineException(
                    ErrorCode.TOO_LARGE,
                    message.lines().findFirst().orElseThrow() + " Raise " + MEMORY_VARIABLE + " or work on fewer rows.",
                    cause);
        }
        boolean ourFault = message.startsWith("IO Error") || message.startsWith("INTERNAL Error");
        return new LedgerlineException(ourFault ? ErrorCode.INTERNAL : ErrorCode.BAD_REQUEST, message, cause);
    }
}
