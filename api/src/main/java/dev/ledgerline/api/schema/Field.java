package dev.ledgerline.api.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ledgerline.api.LedgerlineException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A column, or a field of a struct.
 *
 * @param metadata kept as given; it carries Delta Lake's column mapping for imported tables
 */
public record Field(
        String name,
        DataType type,
        boolean nullable,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Object> metadata) {
    public static final String PHYSICAL_NAME_KEY = "delta.columnMapping.physicalName";
    public static final String FIELD_ID_KEY = "delta.columnMapping.id";

    /** Holds the ids of members by their paths from the field's physical name, such as {@code col-1.element.key}. */
    public static final String MEMBER_IDS_KEY = "delta.columnMapping.nested.ids";

    public Field {
        metadata = metadata.isEmpty() ? Map.of() : Collections.unmodifiableMap(new LinkedHashMap<>(metadata));
    }

    /** A nullable field without metadata. */
    public static Field of(String name, DataType type) {
        return new Field(name, type, true, Map.of());
    }

    @JsonCreator
    static Field fromJson(
            @JsonProperty("name") @Nullable String name,
            @JsonProperty("type") @Nullable DataType type,
            @JsonProperty("nullable") @Nullable Boolean nullable,
            @JsonProperty("metadata") @Nullable Map<String, Object> metadata) {
        if (name == null) {
            throw LedgerlineException.badRequest("A column has no \"name\".");
        }
        if (type == null) {
            throw LedgerlineException.badRequest("The column '" + name + "' has no \"type\".");
        }
        return new Field(name, type, nullable == null || nullable, metadata == null ? Map.of() : metadata);
    }

    /** The field's name inside Parquet files. Actions and conditions always use {@link #name}. */
    public String physicalName() {
        return metadata.get(PHYSICAL_NAME_KEY) instanceof String physical ? physical : name;
    }

    /** Whether it states its {@link #physicalName}. */
    public boolean hasMapping() {
        return metadata.get(PHYSICAL_NAME_KEY) instanceof String;
    }

    /** The same field, stored under {@code physicalName}. */
    public Field withPhysicalName(String physicalName) {
        Map<String, Object> mapped = new LinkedHashMap<>(metadata);
        mapped.put(PHYSICAL_NAME_KEY, physicalName);
        return new Field(name, type, nullable, mapped);
    }

    public Field withType(DataType other) {
        return new Field(name, other, nullable, metadata);
    }

    /** The id that Delta Lake's column mapping gave the field, or 0. */
    public int mappingId() {
        return metadata.get(FIELD_ID_KEY) instanceof Number id ? id.intValue() : 0;
    }
}
