package dev.ledgerline.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.FixedSettings;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.io.StoreFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.execution.datasources.OutputWriter;
import org.apache.spark.sql.execution.datasources.OutputWriterFactory;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.util.SerializableConfiguration;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Carries to executors what they need to write a table's files with Spark's own Parquet writer.
 *
 * @param definition as JSON
 */
public record TaskWriters(
        TableRef table,
        String definition,
        ColumnLayout layout,
        OutputWriterFactory parquet,
        SerializableConfiguration hadoop,
        long rowsPerFile)
        implements DataWriterFactory {

    public static TaskWriters of(LedgerlineTable table, CaseInsensitiveStringMap options) {
        ColumnLayout layout = table.layout();
        if (layout.dataSchema().isEmpty()) {
            throw LedgerlineException.badRequest("Rows cannot be written to a table that has only partition columns.");
        }
        org.apache.spark.sql.internal.SessionState session =
                org.apache.spark.sql.classic.SparkSession.active().sessionState();
        SQLConf settings = session.conf().clone();
        // Spark's default, INT96, has no statistics, and its legacy forms are not what other readers expect.
        settings.setConfString(SQLConf.PARQUET_OUTPUT_TIMESTAMP_TYPE().key(), "TIMESTAMP_MICROS");
        settings.setConfString(SQLConf.PARQUET_WRITE_LEGACY_FORMAT().key(), "false");
        Job job = newJob(session.newHadoopConf());
        ParquetOptions parquetOptions = new ParquetOptions(
                scala.collection.immutable.Map.from(CollectionConverters.asScala(options.asCaseSensitiveMap())),
                settings);
        OutputWriterFactory parquet = ParquetUtils.prepareWrite(settings, job, layout.writtenSchema(), parquetOptions);
        StoreFileSystem.register(job.getConfiguration());
        long rowsPerFile = options.getLong("maxRecordsPerFile", settings.maxRecordsPerFile());
        long mostRows = table.definition().keyColumns().isEmpty() ? Long.MAX_VALUE : KeyHash.MAX_FILE_KEYS;
        return new TaskWriters(
                table.ref(),
                new String(Json.toBytes(table.definition()), UTF_8),
                layout,
                parquet,
                new SerializableConfiguration(job.getConfiguration()),
                rowsPerFile > 0 ? Math.min(rowsPerFile, mostRows) : mostRows);
    }

    private static Job newJob(Configuration hadoop) {
        try {
            return Job.getInstance(hadoop);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task) {
        return new TaskWriter(this);
    }

    TableDefinition parsedDefinition() {
        return Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class);
    }

    OutputWriter open(Path local) {
        TaskAttemptContext context = new TaskAttemptContextImpl(hadoop.value(), new TaskAttemptID());
        return FixedSettings.apply(() -> parquet.newInstance(local.toString(), layout.writtenSchema(), context));
    }
}
