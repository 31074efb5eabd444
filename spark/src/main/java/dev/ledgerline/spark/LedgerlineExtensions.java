package dev.ledgerline.spark;

import dev.ledgerline.spark.rules.EmptyNamespaceParser;
import dev.ledgerline.spark.rules.EvolvedSources;
import dev.ledgerline.spark.rules.HiddenMergeKeys;
import dev.ledgerline.spark.rules.JoinKeys;
import dev.ledgerline.spark.rules.PlanReplaceWhere;
import dev.ledgerline.spark.rules.ResolveOverwrites;
import dev.ledgerline.spark.rules.StatedOptions;
import dev.ledgerline.spark.rules.TargetCopies;
import dev.ledgerline.spark.rules.Variables;
import dev.ledgerline.spark.rules.WithQueryOptions;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SessionState;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Spark finds this by itself, if it has the connector's jar when the session starts. */
public final class LedgerlineExtensions implements SparkSessionExtensionsProvider {
    private static final Set<SparkSessionExtensions> EXTENDED = Collections.newSetFromMap(new WeakHashMap<>());

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extend(extensions);
        return BoxedUnit.UNIT;
    }

    private static synchronized void extend(SparkSessionExtensions extensions) {
        if (EXTENDED.add(extensions)) {
            extensions.injectHintResolutionRule(StatedOptions::new);
            extensions.injectHintResolutionRule(session -> new Variables.InValues());
            extensions.injectResolutionRule(ResolveOverwrites::new);
            extensions.injectPreCBORule(session -> new PlanReplaceWhere());
            extensions.injectPreCBORule(session -> new JoinKeys());
            extensions.injectOptimizerRule(session -> new TargetCopies());
            extensions.injectPostHocResolutionRule(EvolvedSources::new);
            extensions.injectPostHocResolutionRule(session -> new HiddenMergeKeys());
            extensions.injectPostHocResolutionRule(WithQueryOptions::new);
            extensions.injectParser((session, parser) -> new EmptyNamespaceParser(parser));
        }
    }

    /**
     * For a session that has got the jar by ADD JAR. Its optimizer asks for the extensions' rules each time, but its
     * analyzer and its parser were built once, and Spark has no way to add to them but their fields.
     */
    static synchronized void addIfMissing(SparkSession session) {
        extend(session.extensions());
        SessionState state = session.sessionState();
        Analyzer analyzer = state.analyzer();
        if (analyzer.postHocResolutionRules().exists(EvolvedSources.class::isInstance)) {
            return;
        }
        try {
            FieldUtils.writeField(
                    analyzer,
                    "postHocResolutionRules",
                    analyzer.postHocResolutionRules()
                            .concat(Trees.seq(List.of(
                                    new EvolvedSources(session),
                                    new HiddenMergeKeys(),
                                    new WithQueryOptions(session)))),
                    true);
            FieldUtils.writeField(
                    analyzer,
                    "hintResolutionRules",
                    analyzer.hintResolutionRules()
                            .concat(Trees.seq(List.of(new StatedOptions(session), new Variables.InValues()))),
                    true);
            FieldUtils.writeField(
                    analyzer,
                    "extendedResolutionRules",
                    analyzer.extendedResolutionRules().concat(Trees.seq(List.of(new ResolveOverwrites(session)))),
                    true);
            FieldUtils.writeField(state, "sqlParser", new EmptyNamespaceParser(state.sqlParser()), true);
            FieldUtils.writeField(
                    AnalysisContext.get(), "relationCache", CollectionConverters.asScala(new NoRelations()), true);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The statement under analysis is past {@link StatedOptions}. Its names keep their options if they share nothing. */
    private static final class NoRelations extends AbstractMap<Object, Object> {
        @Override
        public Set<Entry<Object, Object>> entrySet() {
            return Collections.emptySet();
        }

        @Override
        public @Nullable Object put(Object name, Object relation) {
            return null;
        }
    }
}
