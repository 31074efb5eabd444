package dev.ledgerline.core.condition;

import java.lang.reflect.Field;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import net.sf.jsqlparser.parser.CCJSqlParserTokenManager;

/** JSqlParser's sets of characters: 614 constant tables of 8 KiB, of which only 72 differ. */
final class LexerTables {
    private LexerTables() {}

    /** Frees a twentieth of the smallest heap. */
    static void shareEqualOnes() {
        long[][] tables = all();
        Map<LongBuffer, long[]> distinct = new HashMap<>();
        Arrays.setAll(tables, i -> distinct.computeIfAbsent(LongBuffer.wrap(tables[i]), LongBuffer::array));
    }

    static long[][] all() {
        try {
            Field field = CCJSqlParserTokenManager.class.getDeclaredField("jjChars");
            field.setAccessible(true);
            return (long[][]) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This is not the JSqlParser that Ledgerline was built with.", e);
        }
    }
}
