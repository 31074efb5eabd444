package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.Trees;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan$;
import scala.jdk.javaapi.OptionConverters;

/**
 * Dates the frames of a Spark Connect client, which sends their rows anew with each action. It numbers its plans as it
 * makes them, so a frame is older than the first request with a number as high. Thread-safe.
 */
final class FrameDates {
    private static final int MOST_KEPT = 1000;

    /** By the highest number so far, an expression id from when it came. */
    private final NavigableMap<Long, Long> firstSeen = new TreeMap<>();

    synchronized void note(LogicalPlan request) {
        Trees.nodes(request, LogicalPlan.class).stream()
                .flatMap(step -> numberOf(step).stream())
                .max(Long::compare)
                .filter(number -> firstSeen.ceilingKey(number) == null)
                .ifPresent(number ->
                        firstSeen.put(number, NamedExpression.newExprId().id()));
        if (firstSeen.size() > MOST_KEPT) {
            // The oldest date stands for the next numbers too, which errs towards a refusal.
            long oldest = firstSeen.pollFirstEntry().getValue();
            firstSeen.put(firstSeen.firstKey(), oldest);
        }
    }

    /** The query's rows from the client, as old as they may be. */
    synchronized List<Source.Untraced> framesIn(LogicalPlan query) {
        note(query);
        return Trees.nodes(query, LogicalPlan.class).stream()
                .filter(FrameDates::isMadeOfRows)
                .flatMap(step -> numberOf(step).stream())
                .flatMap(number -> Stream.ofNullable(firstSeen.ceilingEntry(number)))
                .map(seen -> new Source.Untraced(Source.Way.DRIVER, seen.getValue()))
                .toList();
    }

    /** With no numbered step in between. */
    private static boolean isMadeOfRows(LogicalPlan step) {
        return step instanceof LeafNode leaf
                ? Provenance.isFromProgram(leaf)
                : step.children().exists(child -> numberOf(child).isEmpty() && isMadeOfRows(child));
    }

    private static Optional<Long> numberOf(LogicalPlan step) {
        return OptionConverters.toJava(step.getTagValue(LogicalPlan$.MODULE$.PLAN_ID_TAG()))
                .map(Long.class::cast);
    }
}
