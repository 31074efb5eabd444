package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.Options;
import java.util.Collections;
import java.util.Set;
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength;
import org.apache.commons.collections4.map.ReferenceIdentityMap;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.classic.DataFrameWriterV2;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Tells what a plan for REPLACE TABLE asks for. Spark makes one for an overwriting {@code saveAsTable} too. Thread-safe. */
public final class Replacements {
    /**
     * By identity: a {@code saveAsTable} parses its table's name anew, loads that table, and puts the very same string
     * into its plan. So no other statement has it, and it goes with its statement, however that ends.
     */
    private static final Set<String> NAMES_IN_SAVES = Collections.synchronizedSet(
            Collections.newSetFromMap(new ReferenceIdentityMap<>(ReferenceStrength.WEAK, ReferenceStrength.HARD)));

    private Replacements() {}

    /** For a table that is loaded to be overwritten. Under Spark Connect, the writer is on the stack only now. */
    public static void noteLoad(Identifier table) {
        if (isCalledBy(DataFrameWriter.class, "saveAsTableCommand")) {
            NAMES_IN_SAVES.add(table.name());
        }
    }

    /** Whether it must leave some of its table's rows. Refuses a plan that could mean either. */
    static boolean isPartial(ReplaceTableAsSelect replace, ResolvedIdentifier name, boolean isPartitioned) {
        CaseInsensitiveStringMap options = Options.of(replace.writeOptions());
        if (options.containsKey(Options.REPLACE_WHERE)) {
            return true;
        }
        // To Delta Lake, a new schema without partitionBy is a new, unpartitioned table.
        boolean isNewTable =
                Options.overwritesSchema(options) && replace.partitioning().isEmpty();
        if (!Options.overwritesDynamically(options) || !isPartitioned || isNewTable) {
            return false;
        } else if (NAMES_IN_SAVES.contains(name.identifier().name())) {
            return true;
        } else if (isNoSave(replace)) {
            return false;
        }
        throw LedgerlineException.badRequest("Spark does not tell whether this write replaces all of "
                + name.identifier() + " or only the partitions that get rows. Nothing was written. Give it the option "
                + Options.OVERWRITE_MODE + " = static, or use writeTo(table).overwritePartitions().");
    }

    /** A {@code saveAsTable} has no SQL text, may create its table, and always names a format. */
    private static boolean isNoSave(ReplaceTableAsSelect replace) {
        return replace.origin().line().isDefined()
                || !replace.orCreate()
                || replace.tableSpec().provider().isEmpty()
                || isCalledBy(DataFrameWriterV2.class, "createOrReplace");
    }

    private static boolean isCalledBy(Class<?> writer, String method) {
        return StackWalker.getInstance()
                .walk(calls -> calls.anyMatch(call -> call.getClassName().equals(writer.getName())
                        && call.getMethodName().equals(method)));
    }
}
