package dev.ledgerline.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import scala.PartialFunction;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Lets Java walk and rewrite Spark's plans and expressions. */
public final class Trees {
    private Trees() {}

    /** A rewrite of the nodes of one class, which leaves the others as they are. */
    public static <T, N extends T> PartialFunction<T, T> each(Class<N> kind, Function<N, T> change) {
        return PartialFunction.fromFunction(node -> kind.isInstance(node) ? change.apply(kind.cast(node)) : node);
    }

    /** All nodes of one class, in subqueries too. */
    public static <N> List<N> nodes(LogicalPlan plan, Class<N> kind) {
        List<N> found = new ArrayList<>();
        plan.foreachWithSubqueries(node -> {
            if (kind.isInstance(node)) {
                found.add(kind.cast(node));
            }
            return BoxedUnit.UNIT;
        });
        return found;
    }

    public static LogicalPlan withoutAliases(LogicalPlan plan) {
        return plan instanceof SubqueryAlias alias ? withoutAliases(alias.child()) : plan;
    }

    public static <T> List<T> list(scala.collection.Seq<T> items) {
        return CollectionConverters.asJava(items);
    }

    public static <T> Seq<T> seq(List<T> items) {
        return CollectionConverters.asScala(items).toList();
    }
}
