package dev.ledgerline.server.security;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.server.http.Access;
import dev.ledgerline.server.http.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bearer tokens in a file of {@code ROLE TOKEN [name=NAME] [tables=A,B]} lines. No message ever quotes a line of it.
 * Thread-safe.
 */
public final class Tokens {
    /** How many tokens one request may show. During a rotation, a peer knows only the old one or only the new one. */
    static final int MOST_SHOWN = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
    private static final int MIN_LENGTH = 16;

    /** {@link #MOST_SHOWN} of them must fit in the head of a call to another coordinator. */
    private static final int MAX_ADMIN_LENGTH = 7_000;

    private static final Pattern LINE = Pattern.compile(
            "(?i)(read|append|write|admin)\\s+([\\p{Graph}&&[^#]]{" + MIN_LENGTH + ",})((?:\\s+[^\\s#]+)*+)");
    private static final Pattern NAME = Pattern.compile("name=[\\w.@-]{1,64}");
    private static final Pattern TABLES = Pattern.compile("tables=[\\w.-]+\\*?(,[\\w.-]+\\*?)*+");

    private final Path file;
    private volatile List<Token> tokens;
    private String lastComplaint = "";
    private List<String> lastLines = List.of("");

    /** Reads the file, and refuses one that cannot be used. */
    public Tokens(Path file) {
        this.file = file;
        this.tokens = parse(readLines());
    }

    /** What this token allows, or null. The time that it takes does not depend on how much of a guess is right. */
    @Nullable
    Access accessOf(String presented) {
        byte[] bytes = presented.getBytes(StandardCharsets.UTF_8);
        return accessIf(token -> MessageDigest.isEqual(bytes, token));
    }

    @Nullable
    Access accessIf(Predicate<byte[]> isShown) {
        Access access = null;
        for (Token token : tokens) {
            if (isShown.test(token.bytes)
                    && (access == null || token.access.role().includes(access.role()))) {
                access = token.access;
            }
        }
        return access;
    }

    /** What this coordinator shows to the others: the file's first admin tokens for all tables, of which they need to know one. */
    public List<String> own() {
        return tokens.stream()
                .filter(Token::isFull)
                .limit(MOST_SHOWN)
                .map(Token::text)
                .toList();
    }

    /** Takes up changes to the file. A mistake in it keeps no removed token valid. */
    public synchronized void reload() {
        try {
            List<String> lines = readLines();
            // A faulty file that has just changed may only be half written.
            boolean isSettled = lines.equals(lastLines);
            lastLines = lines;
            if (isSettled && !lastComplaint.isEmpty()) {
                take(salvage(lines));
            }
            take(parse(lines));
            lastComplaint = "";
        } catch (LedgerlineException e) {
            if (!e.detail().equals(lastComplaint)) {
                LOG.warn("Mend the token file before the next start. {}", e.detail());
            }
            lastComplaint = e.detail();
        }
    }

    private void take(List<Token> current) {
        if (!current.equals(tokens)) {
            tokens = current;
            LOG.info("Read {} tokens from {}", current.size(), file);
        }
    }

    /** Comments count as empty lines. Tokens are ASCII, so it does not matter what else is not UTF-8. */
    private List<String> readLines() {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                    .replace("\uFEFF", "")
                    .lines()
                    .map(line -> line.replaceFirst("(^|\\s)#.*", "").strip())
                    .toList();
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read the token file " + file + ": " + e);
        }
    }

    /** The tokens of the sound lines, and those in force that a faulty line still has. */
    private List<Token> salvage(List<String> lines) {
        List<Token> found = new ArrayList<>();
        for (String line : lines) {
            try {
                found.add(parse(line, 0));
            } catch (LedgerlineException faulty) {
                List<String> words = List.of(line.split("\\s+", -1));
                tokens.stream().filter(token -> words.contains(token.text())).forEach(found::add);
            }
        }
        return found.stream()
                .filter(token -> tokens.contains(token) || found.stream().noneMatch(token::contradicts))
                .distinct()
                .toList();
    }

    private List<Token> parse(List<String> lines) {
        List<Token> found = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i);
            if (!line.isEmpty()) {
                Token token = parse(line, i + 1);
                if (found.stream().anyMatch(token::contradicts)) {
                    throw LedgerlineException.badRequest("Line " + (i + 1) + " of " + file
                            + " repeats a token with other tables. Give each line a token of its own.");
                }
                found.add(token);
            }
        }
        if (found.stream().noneMatch(Token::isFull)) {
            throw LedgerlineException.badRequest(
                    "The token file " + file
                            + " has no admin token for all tables. Coordinators need one to call each other: add a line 'admin TOKEN'.");
        }
        return List.copyOf(found);
    }

    private Token parse(String line, int number) {
        Matcher words = LINE.matcher(line);
        if (!words.matches()) {
            throw LedgerlineException.badRequest("Line " + number + " of " + file
                    + " must be read, append, write or admin, then a token of at least " + MIN_LENGTH
                    + " characters, as UTF-8 text. `openssl rand -hex 32` makes one.");
        }
        Role role = Role.valueOf(words.group(1).toUpperCase(Locale.ROOT));
        if (role == Role.ADMIN && words.group(2).length() > MAX_ADMIN_LENGTH) {
            throw LedgerlineException.badRequest("Line " + number + " of " + file + ": an admin token may have at most "
                    + MAX_ADMIN_LENGTH + " characters.");
        }
        return new Token(accessOf(role, words.group(3), number), words.group(2).getBytes(StandardCharsets.UTF_8));
    }

    private Access accessOf(Role role, String options, int line) {
        String name = null;
        List<String> tables = null;
        for (String option : options.isEmpty() ? new String[0] : options.strip().split("\\s+", -1)) {
            String value = option.substring(option.indexOf('=') + 1);
            if (name == null && NAME.matcher(option).matches()) {
                name = value;
            } else if (tables == null && TABLES.matcher(option).matches()) {
                tables = List.of(value.split(",", -1));
            } else {
                throw LedgerlineException.badRequest("Line " + line + " of " + file + ": after the token may come"
                        + " name=NAME and tables=A,B,PREFIX*. Neither holds a space.");
            }
        }
        return new Access(role, name == null ? Sender.UNNAMED : name, tables == null ? Access.ALL_TABLES : tables);
    }

    /** Not a record, whose {@code toString} could carry the secret into a log. */
    private static final class Token {
        final Access access;
        final byte[] bytes;

        Token(Access access, byte[] bytes) {
            this.access = access;
            this.bytes = bytes;
        }

        boolean contradicts(Token other) {
            return Arrays.equals(bytes, other.bytes) && !access.tables().equals(other.access.tables());
        }

        String text() {
            return new String(bytes, StandardCharsets.UTF_8);
        }

        boolean isFull() {
            return access.isFull();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Token token && access.equals(token.access) && Arrays.equals(bytes, token.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }
}
