package dev.ledgerline.server.iceberg;

import static dev.ledgerline.server.iceberg.Client.Skill.EMPTY_MANIFESTS;
import static dev.ledgerline.server.iceberg.Client.Skill.LACKED_COLUMNS;
import static dev.ledgerline.server.iceberg.Client.Skill.NARROW_BLOOM_FILTERS;
import static dev.ledgerline.server.iceberg.Client.Skill.NARROW_NUMBERS;
import static dev.ledgerline.server.iceberg.Client.Skill.NO_IDS;
import static dev.ledgerline.server.iceberg.Client.Skill.TWO_LEVEL_LISTS;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.server.http.Exchange;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a load tells of a client that plans for itself, with what that client is tested to read rightly. It is kept from
 * all else.
 */
@SuppressWarnings("ImmutableEnumChecker")
public enum Client {
    /** Polars loads tables through it too, so it has only what both have. */
    PYICEBERG(NO_IDS, TWO_LEVEL_LISTS),
    /** With its own reader. */
    POLARS(NO_IDS, TWO_LEVEL_LISTS, LACKED_COLUMNS, NARROW_NUMBERS, NARROW_BLOOM_FILTERS),
    SPARK(Skill.OF_JAVA, NO_IDS, EMPTY_MANIFESTS, NARROW_BLOOM_FILTERS),
    TRINO(Skill.OF_JAVA, NO_IDS, EMPTY_MANIFESTS, TWO_LEVEL_LISTS),
    /** Has said that it finds the columns of a file without field ids by the table's name mapping, as Spark and Trino do. */
    BY_MAPPING(Skill.OF_JAVA, NO_IDS, EMPTY_MANIFESTS),
    /** May go by position, as Flink does, or by today's names, as ClickHouse does. */
    ANY(Skill.OF_JAVA);

    /** Requests do not tell Spark from Trino, nor Polars from PyIceberg. */
    static final String HEADER = "Ledgerline-Engine";

    /** What some client gets wrong without an error. */
    public enum Skill {
        /** Files without field ids, whose columns are not in the table's order or under its names. */
        NO_IDS,
        TWO_LEVEL_LISTS,
        /** Filters on a column that a file lacks. */
        LACKED_COLUMNS,
        /** Filters on a long or a double that a file holds in 32 bits. */
        NARROW_NUMBERS,
        /** The same, where the file has a Bloom filter of the 32 bits. */
        NARROW_BLOOM_FILTERS,
        ABSENT_PARTITION_COLUMNS,
        /** Filters that are decided by a null partition value alone. */
        NULL_PARTITIONS,
        NULL_LISTS_OF_STRUCTS,
        /** The bound of a negative decimal, in fewer than 16 bytes. */
        SHORT_NEGATIVE_BOUNDS,
        EMPTY_MANIFESTS;

        private static final Set<Skill> OF_JAVA = Set.of(
                LACKED_COLUMNS,
                NARROW_NUMBERS,
                ABSENT_PARTITION_COLUMNS,
                NULL_PARTITIONS,
                NULL_LISTS_OF_STRUCTS,
                SHORT_NEGATIVE_BOUNDS);
    }

    private final Set<Skill> skills = EnumSet.noneOf(Skill.class);

    Client(Skill... own) {
        this(Set.of(), own);
    }

    Client(Set<Skill> shared, Skill... own) {
        skills.addAll(shared);
        skills.addAll(List.of(own));
    }

    public boolean reads(Skill skill) {
        return skills.contains(skill);
    }

    /** Polars fails on a floating-point partition column unless all files have it in their spec, and it loses NaN if they do. */
    public boolean isShownPartitionsOf(TableDefinition table) {
        return !loadsByPyIceberg()
                || table.partitionColumns().stream().noneMatch(column -> IcebergFilter.isFloating(column.type()));
    }

    boolean loadsByPyIceberg() {
        return this == PYICEBERG || this == POLARS;
    }

    /** Refuses a table that the client would misread even with the right files. */
    public void requireReadable(TableDefinition table) {
        CharPadding.requireRemoved(table);
        if (loadsByPyIceberg()) {
            requireUnmistakableFields(table);
        }
        for (Field column : table.partitionColumns()) {
            if (loadsByPyIceberg() && column.type() == DataType.Primitive.DOUBLE) {
                throw LedgerlineException.badRequest(
                        "PyIceberg rounds the doubles in manifests to 32 bits, and would leave out partitions of '"
                                + column.name() + "'. Use this catalog without warehouse=manifests.");
            }
        }
    }

    /** Polars skips row groups by the statistics that a file has under the name which a struct's field shows. */
    private static void requireUnmistakableFields(TableDefinition table) {
        for (FieldNode struct : table.nodes().stream().flatMap(FieldNode::all).toList()) {
            Set<String> stored = new HashSet<>();
            struct.children().forEach(child -> stored.add(child.field().physicalName()));
            table.history().droppedFrom(struct.id()).forEach(dropped -> stored.add(dropped.physicalName()));
            for (FieldNode child : struct.children()) {
                Field field = child.field();
                if (!field.name().equals(field.physicalName()) && stored.contains(field.name())) {
                    throw LedgerlineException.badRequest(
                            ("The field '%s' of '%s' has a name that another had, so Polars would filter it by that one's values."
                                            + " Rename it, or use this catalog without warehouse=manifests.")
                                    .formatted(field.name(), struct.field().name()));
                }
            }
        }
    }

    /** Trino needs a scheme. PyIceberg and Polars need none, and with one take some characters for a URL's. */
    public String spell(String location) {
        return loadsByPyIceberg() || Stores.isRemote(location) ? location : "file://" + location;
    }

    static Client of(Exchange exchange) {
        String engine = exchange.header(HEADER);
        if (engine == null) {
            return Reader.isPyIceberg(exchange) ? PYICEBERG : Reader.claimsNameMapping(exchange) ? BY_MAPPING : ANY;
        }
        return Stream.of(SPARK, TRINO, POLARS)
                .filter(client -> client.name().equalsIgnoreCase(engine)
                        && client.loadsByPyIceberg() == Reader.isPyIceberg(exchange))
                .findFirst()
                .orElseThrow(() -> LedgerlineException.badRequest(
                        "The header " + HEADER + " can only be spark, trino or polars, sent by that engine."));
    }
}
