package dev.ledgerline.spark;

import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.BoxedUnit;

/** Spark finds this by itself, if it has the connector's jar when the session starts. */
public final class LedgerlineExtensions implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectOptimizerRule(session -> new TargetCopies());
        extensions.injectOptimizerRule(session -> new TableListing());
        extensions.injectPostHocResolutionRule(EvolvedSources::new);
        return BoxedUnit.UNIT;
    }
}
