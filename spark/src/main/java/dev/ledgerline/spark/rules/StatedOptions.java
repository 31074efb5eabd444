package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.stream.ChangeTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.catalyst.analysis.NamedRelation;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An analyzer rule that resolves each mention of a table which has options, so that they hold for it and for no other.
 *
 * <p>Spark resolves a name once in a statement, with the options of its first mention, and drops those of a view. A
 * catalog never sees them, and so cannot put a {@link ChangeTable} in a table's place either.
 */
public final class StatedOptions extends Rule<LogicalPlan> {
    private final SparkSession session;

    public StatedOptions(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(LogicalPlan.class, this::resolved));
    }

    private LogicalPlan resolved(LogicalPlan step) {
        if (step instanceof InsertIntoStatement insert && insert.table() instanceof UnresolvedRelation named) {
            return resolved(insert, named);
        } else if (step instanceof V2WriteCommand write
                && write.table() instanceof UnresolvedRelation named
                && hasOptions(named)) {
            return target(named)
                    .map(table -> (LogicalPlan) write.withNewTable((NamedRelation) table))
                    .orElse(step);
        } else if (step instanceof UnresolvedRelation named && hasOptions(named)) {
            return named.options().containsKey(UnresolvedRelation.REQUIRED_WRITE_PRIVILEGES())
                    ? target(named).orElse(named)
                    : source(named);
        }
        return step;
    }

    /** One without a line of SQL is a frame's {@code insertInto}, which comes here only for a view. */
    private LogicalPlan resolved(InsertIntoStatement insert, UnresolvedRelation named) {
        if (insert.origin().line().isEmpty() && target(named).isPresent()) {
            throw LedgerlineException.badRequest("Spark drops the options of insertInto, such as readVersion and"
                    + " isolation, for a view like " + named.name() + ". Nothing was written. Name the table"
                    + " itself, or use writeTo.");
        }
        return Optional.of(named)
                .filter(StatedOptions::hasOptions)
                .flatMap(this::target)
                .map(table -> insert.copy(
                        table,
                        insert.partitionSpec(),
                        insert.userSpecifiedCols(),
                        insert.query(),
                        insert.overwrite(),
                        insert.ifPartitionNotExists(),
                        insert.byName()))
                .orElse(insert);
    }

    private static boolean hasOptions(UnresolvedRelation named) {
        return !named.clearWritePrivileges().options().isEmpty();
    }

    /** Empty unless the name is that of a Ledgerline table, or of a view that Spark would write to one through. */
    private Optional<LogicalPlan> target(UnresolvedRelation named) {
        LogicalPlan found = Trees.withoutAliases(lookUpAlone(named));
        if (found instanceof View view && view.isTempViewStoringAnalyzedPlan()) {
            found = Trees.withoutAliases(lookUpAlone(view.child()));
        }
        if (!(found instanceof DataSourceV2Relation table && table.table() instanceof LedgerlineTable)) {
            return Optional.empty();
        }
        Map<String, String> options = new HashMap<>(table.options().asCaseSensitiveMap());
        options.putAll(named.clearWritePrivileges().options().asCaseSensitiveMap());
        return Optional.of(table.copy(
                table.table(),
                table.output(),
                table.catalog(),
                table.identifier(),
                new CaseInsensitiveStringMap(options),
                table.timeTravelSpec()));
    }

    private LogicalPlan source(UnresolvedRelation named) {
        CaseInsensitiveStringMap options = named.options();
        // For a stream, Spark answers an option of time travel with an internal error.
        LogicalPlan found = lookUpAlone(
                named.isStreaming()
                        ? named.copy(named.multipartIdentifier(), CaseInsensitiveStringMap.empty(), true)
                        : named);
        if (!(found instanceof SubqueryAlias alias)) {
            return named;
        } else if (alias.child() instanceof DataSourceV2Relation read
                && read.table() instanceof LedgerlineTable table) {
            return Options.askForChanges(options)
                    ? alias.withNewChildInternal(DataSourceV2Relation.create(
                            ChangeTable.ofRange(table, options),
                            Option.empty(),
                            Option.empty(),
                            options,
                            Option.empty()))
                    : alias;
        } else if (alias.child() instanceof StreamingRelationV2 read && read.table() instanceof LedgerlineTable table) {
            return alias.withNewChildInternal(stream(read, table, options));
        } else if (alias.child() instanceof View view && readsLedgerline(lookUpAlone(view))) {
            Options.requireForView(options, named.name());
        }
        return named;
    }

    private static LogicalPlan stream(
            StreamingRelationV2 read, LedgerlineTable table, CaseInsensitiveStringMap options) {
        if (!Options.askForChanges(options)) {
            return new StreamingRelationV2(
                    read.source(),
                    read.sourceName(),
                    table,
                    options,
                    read.output(),
                    read.catalog(),
                    read.identifier(),
                    Option.empty());
        }
        ChangeTable feed = ChangeTable.ofStream(table);
        return new StreamingRelationV2(
                read.source(),
                read.sourceName(),
                feed,
                options,
                DataTypeUtils.toAttributes(feed.rows()),
                Option.empty(),
                Option.empty(),
                Option.empty());
    }

    static boolean readsLedgerline(LogicalPlan view) {
        return Stream.concat(
                        Trees.nodes(view, DataSourceV2Relation.class).stream().map(DataSourceV2Relation::table),
                        Trees.nodes(view, StreamingRelationV2.class).stream().map(StreamingRelationV2::table))
                .anyMatch(table -> table instanceof LedgerlineTable || table instanceof ChangeTable);
    }

    private LogicalPlan lookUpAlone(LogicalPlan names) {
        return lookUpPast(CollectionConverters.asJava(AnalysisContext.get().relationCache()), names);
    }

    /** Neither takes from the relations that the statement's other names share, nor adds to them. */
    private <K> LogicalPlan lookUpPast(Map<K, LogicalPlan> shared, LogicalPlan names) {
        Map<K, LogicalPlan> before = new HashMap<>(shared);
        shared.clear();
        try {
            return session.sessionState().analyzer().ResolveRelations().apply(names);
        } finally {
            shared.clear();
            shared.putAll(before);
        }
    }
}
