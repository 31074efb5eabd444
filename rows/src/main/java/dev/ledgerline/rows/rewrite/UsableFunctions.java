package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Engine;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that a writer's SQL may call: those whose value rests on their arguments alone. Thread-safe. */
final class UsableFunctions {
    /** They tell of the process that runs them. The last binds any query, and so opens the files that it names. */
    private static final Set<String> PRYING = Set.of("current_setting", "getvariable", "json_serialize_plan");

    /** Asking DuckDB takes as long as a small change. */
    private static volatile @Nullable Set<String> unstable;

    private UsableFunctions() {}

    /** @param role begins a refusal, as in "The condition" */
    static void require(Engine engine, List<String> functions, String role) {
        for (String function : functions) {
            String name = function.toLowerCase(Locale.ROOT);
            if (PRYING.contains(name)) {
                throw LedgerlineException.badRequest(role + " may read only its row, and " + name + "() reads more.");
            } else if (unstable(engine).contains(name)) {
                throw LedgerlineException.badRequest(
                        role + " must give the same answer every time, which " + name + "() does not.");
            }
        }
    }

    private static Set<String> unstable(Engine engine) {
        Set<String> known = unstable;
        if (known == null) {
            known = Set.copyOf(engine.list(
                    "SELECT function_name FROM duckdb_functions() WHERE stability = 'VOLATILE'",
                    row -> row.getString(1)));
            unstable = known;
        }
        return known;
    }
}
