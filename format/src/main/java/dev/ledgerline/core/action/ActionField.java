package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import dev.ledgerline.api.EntryChecksum;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The fields of an add or a remove that mean something. Any other, such as {@code tags}, is skipped. */
enum ActionField {
    PATH("path"),
    SIZE("size"),
    MODIFICATION_TIME("modificationTime"),
    DATA_CHANGE("dataChange"),
    PARTITION_VALUES("partitionValues"),
    STATS("stats"),
    KEYS("keys"),
    ROOT("root"),
    CHECKSUM(EntryChecksum.FIELD),
    DELETION_VECTOR("deletionVector");

    private static final ActionField[] ALL = values();
    private static final Map<String, ActionField> BY_NAME =
            Arrays.stream(ALL).collect(Collectors.toMap(field -> field.jsonName, field -> field));

    final String jsonName;

    ActionField(String jsonName) {
        this.jsonName = jsonName;
    }

    /** Refuses a near miss such as {@code data_change}, whose writer meant something that skipping it would lose. */
    static @Nullable ActionField named(String name, ActionSchema.Dialect dialect) {
        ActionField known = BY_NAME.get(name);
        if (known != null) {
            return dialect.knows(known) ? known : null;
        }
        String letters = name.replace("_", "");
        for (ActionField field : ALL) {
            if (field.jsonName.equalsIgnoreCase(letters) && dialect.knows(field)) {
                throw badRequest("the field \"" + name + "\" is unknown. Spell it \"" + field.jsonName + "\".");
            }
        }
        return null;
    }
}
