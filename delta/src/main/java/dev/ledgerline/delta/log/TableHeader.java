package dev.ledgerline.delta.log;

import static dev.ledgerline.api.LedgerlineException.badRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The protocol and metadata of a Delta table's newest version. */
public final class TableHeader {
    private static final int MAPPING_READER_VERSION = 2;
    private static final int NEWEST_READER_VERSION = 3;
    private static final Set<String> READER_FEATURES = Set.of(
            "columnMapping",
            "deletionVectors",
            "timestampNtz",
            "v2Checkpoint",
            "vacuumProtocolCheck",
            // These two matter only to a variant column, which is refused by its type.
            "variantType",
            "variantShredding");
    private static final String CONSTRAINT = "delta.constraints.";

    /** The settings that an import follows, refuses or names as rules, and those that only describe the log. */
    private static final Pattern HEEDED = Pattern.compile("delta\\.(deletedFileRetentionDuration|appendOnly"
            + "|min(Reader|Writer)Version|(columnMapping|constraints|feature|rowTracking)\\..*)");

    private static final Pattern INTERVAL = Pattern.compile("(\\d{1,9})\\s*(week|day|hour|minute|second)");

    private JsonNode protocol = MissingNode.getInstance();
    private JsonNode metadata = MissingNode.getInstance();

    /** Reads back from the end of the log until it has both, and refuses a table that it could misread. */
    public TableHeader(List<LogFile> checkpoint, List<LogFile> commits) {
        List<LogFile> files = new ArrayList<>(commits);
        Collections.reverse(files);
        files.addAll(checkpoint);
        for (LogFile file : files) {
            file.read(LogFile.Detail.HEADER, this::keepFirst);
            if (!protocol.isMissingNode() && !metadata.isMissingNode()) {
                checkProtocol();
                return;
            }
        }
        throw badRequest("The Delta log lacks its protocol or its metaData. Repair it in Delta Lake first.");
    }

    public String tableId() {
        return metadata.path("id").asText();
    }

    /** Whether readers must find columns in data files by their ids. */
    public boolean mapsColumnsById() {
        return mappingMode().equals("id");
    }

    /** The table as Ledgerline would define it, with its files left in {@code root}. */
    public TableDefinition definition(String root) {
        String format = metadata.path("format").path("provider").asText("parquet");
        if (!format.equalsIgnoreCase("parquet")) {
            throw badRequest("The Delta table's files are in the format '" + format + "'. Import reads only Parquet.");
        }
        DataType schema =
                Json.readRequest(metadata.path("schemaString").asText().getBytes(UTF_8), DataType.class);
        if (!((mappingMode().equals("none") ? withoutMapping(schema) : schema) instanceof DataType.Struct row)) {
            throw badRequest("The Delta table's schema is not a struct.");
        }
        Fields.all(row.fields()).forEach(ColumnRules::checkComparisons);
        TableDefinition unpartitioned = TableDefinition.of(row.fields(), List.of());
        List<String> partitionBy = new ArrayList<>();
        for (JsonNode name : metadata.path("partitionColumns")) {
            partitionBy.add(unpartitioned.column(name.asText()).map(Field::name).orElse(name.asText()));
        }
        return Comments.on(
                        TableDefinition.of(row.fields(), partitionBy),
                        metadata.path("description").textValue())
                .withRetention(retention())
                .withRoot(root);
    }

    /** What Delta's writers enforce, fill in or are set to do, and Ledgerline's are not, in words. No stored row depends on it. */
    public List<String> rulesForWriters(TableDefinition table) {
        List<String> rules = new ArrayList<>();
        Fields.all(table.schema()).forEach(column -> rules.addAll(ColumnRules.forWriters(column)));
        for (var setting : metadata.path("configuration").properties()) {
            if (setting.getKey().startsWith(CONSTRAINT)) {
                rules.add("the constraint '" + setting.getKey().substring(CONSTRAINT.length()) + "'");
            } else if (setting.getKey().startsWith("delta.")
                    && !HEEDED.matcher(setting.getKey()).matches()
                    && !setting.getValue().asText().equalsIgnoreCase("false")) {
                rules.add("the setting " + setting.getKey());
            }
        }
        if (setting("delta.appendOnly", "").equals("true")) {
            rules.add("the ban on changing rows (delta.appendOnly)");
        }
        return rules;
    }

    private void keepFirst(String kind, JsonNode action) {
        if (kind.equals("protocol")) {
            protocol = protocol.isMissingNode() ? action : protocol;
        } else {
            metadata = metadata.isMissingNode() ? action : metadata;
        }
    }

    /** Refuses, by name, whatever a reader would have to understand and Ledgerline does not. */
    private void checkProtocol() {
        int version = protocol.path("minReaderVersion").asInt();
        if (version > NEWEST_READER_VERSION) {
            throw badRequest("The Delta table needs minReaderVersion " + version + ". Import reads up to 3.");
        }
        // Only writers are asked to know this feature, but without it a reader can miss the newest commits.
        if (!setting("delta.coordinatedCommits.commitCoordinator-preview", "").isEmpty()) {
            throw badRequest("The Delta table has a commit coordinator, so its folder may lack its newest commits."
                    + " Remove it with ALTER TABLE ... DROP FEATURE 'coordinatedCommits-preview'.");
        }
        if (!setting("delta.redirectWriterOnly-preview", "").isEmpty()) {
            throw badRequest(
                    "The Delta table redirects to another (delta.redirectWriterOnly-preview), so its folder may"
                            + " lack its newest commits. Import the table that it redirects to.");
        }
        for (JsonNode feature : protocol.path("readerFeatures")) {
            if (!READER_FEATURES.contains(feature.asText())) {
                throw badRequest(
                        "The Delta table uses the feature '" + feature.asText() + "', which import does not"
                                + " support. Remove it with ALTER TABLE ... DROP FEATURE, or copy the rows to a table without it.");
            }
        }
    }

    /** The setting counts only under a protocol that has the feature. */
    private String mappingMode() {
        boolean supported = protocol.path("minReaderVersion").asInt() == MAPPING_READER_VERSION
                || protocol.path("readerFeatures").valueStream().anyMatch(feature -> feature.asText()
                        .equals("columnMapping"));
        return supported ? setting("delta.columnMapping.mode", "none") : "none";
    }

    private Duration retention() {
        Matcher term = INTERVAL.matcher(setting("delta.deletedFileRetentionDuration", ""));
        return term.results()
                .map(found -> ChronoUnit.valueOf(found.group(2).toUpperCase(Locale.ROOT) + "S")
                        .getDuration()
                        .multipliedBy(Long.parseLong(found.group(1))))
                .reduce(Duration::plus)
                .orElse(TableDefinition.DEFAULT_RETENTION);
    }

    private String setting(String name, String fallback) {
        return metadata.path("configuration").path(name).asText(fallback).toLowerCase(Locale.ROOT);
    }

    /** A schema copied from another table may carry physical names that this table's files do not use. */
    private static DataType withoutMapping(DataType type) {
        return Fields.map(type, field -> {
            Map<String, Object> kept = new LinkedHashMap<>(field.metadata());
            kept.keySet().removeAll(List.of(Field.PHYSICAL_NAME_KEY, Field.FIELD_ID_KEY));
            return new Field(field.name(), field.type(), field.nullable(), kept);
        });
    }
}
