package dev.ledgerline.delta.log;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.parquet.JsonRows;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.delta.parquet.StoreInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * A commit, a compaction, a checkpoint's part or a sidecar. Its actions come in the same order on each reading,
 * unless a Delta writer has stored it anew.
 *
 * @param age 0 for the checkpoint, and more for each later file; the action with the greatest age counts
 */
public record LogFile(Store table, String name, int age) {
    /** Which actions are wanted, and how much of them. A Parquet file's other columns are not read. */
    @SuppressWarnings("ImmutableEnumChecker")
    public enum Detail {
        SIDECARS(Map.of("sidecar", "path")),
        HEADER(Map.of("protocol", "minReaderVersion", "metaData", "id")),
        /** Only what identifies each file. */
        KEYS(Map.of("add", "path", "remove", "path")),
        FILES(Map.of("add", "path", "remove", "path"));

        /** Each kind of action, with a field that it always has. */
        private final Map<String, String> kinds;

        Detail(Map<String, String> kinds) {
            this.kinds = kinds;
        }
    }

    private static final Set<String> KEY_FIELDS = Set.of("path", "deletionVector", "deletionTimestamp");
    private static final Set<String> FILE_FIELDS = Set.of("partitionValues", "size", "modificationTime", "stats");

    /** The checkpoint's own files, and the sidecars that they name. */
    public static List<LogFile> ofCheckpoint(Store table, List<String> names) {
        List<LogFile> files = new ArrayList<>();
        for (String name : names) {
            files.add(new LogFile(table, name, 0));
        }
        // A checkpoint in numbered parts cannot have sidecars.
        if (names.size() == 1) {
            files.get(0).read(Detail.SIDECARS, (kind, action) -> {
                String path = LogPaths.decode(action.path("path").asText());
                String sidecar = LogListing.FOLDER + "_sidecars/" + path.substring(path.lastIndexOf('/') + 1);
                files.add(new LogFile(table, sidecar, 0));
            });
        }
        return files;
    }

    public static List<LogFile> ofCommits(Store table, List<String> oldestFirst) {
        List<LogFile> files = new ArrayList<>();
        oldestFirst.forEach(name -> files.add(new LogFile(table, name, files.size() + 1)));
        return files;
    }

    /** Whether it stands for several commits. */
    public boolean isCompactedLog() {
        return name.endsWith(".compacted.json");
    }

    /** Refuses a file that is cut short. */
    void requireWhole() {
        read(Detail.SIDECARS, (kind, action) -> {});
    }

    /** Hands over the kind and the content of each wanted action. */
    public void read(Detail detail, BiConsumer<String, JsonNode> actions) {
        if (name.endsWith(".json")) {
            readJson(detail, actions);
            return;
        }
        ParquetInput file = new ParquetInput(table, name);
        for (int rowGroup = 0; rowGroup < file.rowGroupCount(); rowGroup++) {
            MessageType wanted = columns(file, rowGroup, detail);
            if (wanted.getFieldCount() > 0) {
                file.read(rowGroup, wanted, new JsonRows(wanted), row -> row.forEachEntry(actions));
            }
        }
    }

    private void readJson(Detail detail, BiConsumer<String, JsonNode> actions) {
        long size = table.size(name);
        if (size < 0) {
            throw LedgerlineException.badRequest(table.location() + "/" + name + " is missing. Run the import again.");
        } else if (size == 0) {
            throw LedgerlineException.badRequest(
                    table.location() + "/" + name + " is empty. Repair it in Delta Lake first.");
        }
        try (JsonParser json = Json.mapper().createParser(StoreInput.of(table, name, 0, size))) {
            while (json.nextToken() != null) {
                if (!json.isExpectedStartObjectToken()) {
                    throw new JsonParseException(json, "An action is an object");
                }
                for (String kind = json.nextFieldName(); kind != null; kind = json.nextFieldName()) {
                    if (json.nextToken() == JsonToken.START_OBJECT && detail.kinds.containsKey(kind)) {
                        actions.accept(kind, json.readValueAsTree());
                    } else {
                        json.skipChildren();
                    }
                }
            }
        } catch (IOException e) {
            String line = e instanceof JsonProcessingException malformed && malformed.getLocation() != null
                    ? " at line " + malformed.getLocation().getLineNr()
                    : "";
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    table.location() + "/" + name + " is malformed or cut off" + line
                            + ". Repair it in Delta Lake first.",
                    e);
        }
    }

    private static MessageType columns(ParquetInput file, int rowGroup, Detail detail) {
        long adds = file.countValues(rowGroup, "add", "path");
        // Statistics as structs are over a hundred columns, so they are read only where the JSON may be missing.
        boolean needsStructs = adds < 0 || file.countValues(rowGroup, "add", "stats") != adds;
        List<Type> kept = new ArrayList<>();
        for (Type action : file.schema().getFields()) {
            String requiredField = detail.kinds.get(action.getName());
            if (requiredField != null && file.countValues(rowGroup, action.getName(), requiredField) != 0) {
                kept.add(fields(action.asGroupType(), detail, needsStructs));
            }
        }
        return new MessageType(file.schema().getName(), kept);
    }

    private static GroupType fields(GroupType action, Detail detail, boolean needsStructs) {
        boolean isAdd = action.getName().equals("add");
        if (!isAdd && !action.getName().equals("remove")) {
            return action;
        }
        return action.withNewFields(action.getFields().stream()
                .filter(field -> KEY_FIELDS.contains(field.getName())
                        || (isAdd
                                && detail == Detail.FILES
                                && (FILE_FIELDS.contains(field.getName())
                                        || (needsStructs && field.getName().equals("stats_parsed")))))
                .toList());
    }
}
