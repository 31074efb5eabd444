package dev.ledgerline.server.http;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a token allows.
 *
 * @param name as in {@link Sender#token}
 * @param tables their names, in which a last {@code *} stands for any ending
 */
public record Access(Role role, @Nullable String name, List<String> tables) {
    public static final List<String> ALL_TABLES = List.of("*");
    public static final Access FULL = new Access(Role.ADMIN, null, ALL_TABLES);

    public boolean covers(String table) {
        for (String pattern : tables) {
            if (pattern.endsWith("*")
                    ? table.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : pattern.equals(table)) {
                return true;
            }
        }
        return false;
    }

    public boolean isLimited() {
        return !tables.equals(ALL_TABLES);
    }

    /** Whether it may act as another coordinator, which passes on what any token has asked. */
    public boolean isFull() {
        return role == Role.ADMIN && !isLimited();
    }

    public Sender sender() {
        return new Sender(name, !role.includes(Role.WRITE), false);
    }

    /** @param table as in the path, so perhaps with Iceberg's {@code @VERSION}; empty if the route names none */
    void requireReach(Route route, String table) {
        boolean isInternal = route.path().startsWith(Site.INTERNAL);
        if (route.servesAnyTable() || (isInternal ? !isLimited() : covers(table.split("@", 2)[0]))) {
            return;
        }
        throw new LedgerlineException(
                ErrorCode.FORBIDDEN,
                "This token is limited to the tables " + String.join(", ", tables) + ", and the request concerns "
                        + (table.isEmpty() || isInternal ? "all tables." : "'" + table + "'."));
    }
}
