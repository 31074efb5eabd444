package dev.ledgerline.server.security;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.server.http.Access;
import dev.ledgerline.server.http.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One reading of a file of {@code ROLE TOKEN [name=NAME] [tables=A,B]} lines. No message ever quotes a line of it. */
record TokenFile(Path path, String text) {
    private static final int MIN_LENGTH = 16;

    /** {@link Tokens#MOST_SHOWN} of them must fit in the head of a call to another coordinator. */
    private static final int MAX_ADMIN_LENGTH = 7_000;

    private static final Pattern LINE = Pattern.compile(
            "(?i)(read|append|write|admin)\\s+([\\p{Graph}&&[^#]]{" + MIN_LENGTH + ",})((?:\\s+[^\\s#]+)*+)");
    private static final Pattern NAME = Pattern.compile("name=[\\w.@-]{1,64}");
    private static final Pattern TABLES = Pattern.compile("tables=[\\w.-]+\\*?(,[\\w.-]+\\*?)*+");
    private static final Pattern OPTION = Pattern.compile("(?i)(name|tables?)=[^=]");

    /** Whatever may have followed this in a line cannot have narrowed its tables. */
    private static final Pattern WHOLE_LIMIT = Pattern.compile("#|tables=\\S*(\\*$|\\s)");

    /** Tokens are ASCII, so it does not matter what else is not UTF-8. */
    static TokenFile read(Path path) {
        try {
            return new TokenFile(
                    path, new String(Files.readAllBytes(path), StandardCharsets.UTF_8).replace("\uFEFF", ""));
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot read the token file " + path + ": " + e);
        }
    }

    /** All of its tokens, which are to replace those {@code inForce}. Refuses a file with any fault. */
    List<Token> tokens(List<Token> inForce) {
        List<String> lines = lines();
        List<Token> found = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            if (!lines.get(i).isEmpty()) {
                Token token = parse(lines.get(i), i + 1);
                if (found.stream().anyMatch(token::contradicts)) {
                    throw fault(i + 1, " repeats a token with other tables. Give each line a token of its own.");
                }
                found.add(token);
            }
        }
        if (found.stream().noneMatch(token -> token.access().isFull())) {
            throw LedgerlineException.badRequest(
                    "The token file " + path
                            + " has no admin token for all tables. Coordinators need one to call each other: add a line 'admin TOKEN'.");
        }
        boolean usesLimits = Stream.concat(found.stream(), inForce.stream())
                .anyMatch(token -> token.access().isLimited());
        if (mayHaveLostALimit(usesLimits)) {
            throw fault(
                    lines.size(), " may have been cut off before its limit. If it is whole, end it with a line break.");
        }
        return List.copyOf(found);
    }

    /**
     * What a faulty file leaves of the tokens {@code inForce}. It only takes rights away, since a line that looks sound may
     * be half of one.
     */
    List<Token> remainderOf(List<Token> inForce) {
        if (text.isBlank()) {
            return inForce;
        }
        List<Token> stated = new ArrayList<>();
        StringBuilder unreadable = new StringBuilder();
        String lastSound = "";
        for (String line : lines()) {
            try {
                stated.add(parse(line, 0));
                lastSound = line;
            } catch (LedgerlineException faulty) {
                // It may be the rest of the line before it.
                unreadable.append(line.isEmpty() ? "" : lastSound + line);
                lastSound = "";
            }
        }
        return inForce.stream()
                .flatMap(token -> remainderOf(token, stated, unreadable))
                .distinct()
                .toList();
    }

    private static Stream<Token> remainderOf(Token token, List<Token> stated, StringBuilder unreadable) {
        List<Token> own =
                stated.stream().filter(one -> one.text().equals(token.text())).toList();
        if (own.isEmpty()) {
            return unreadable.indexOf(token.text()) < 0 ? Stream.empty() : Stream.of(token);
        }
        return own.stream()
                .map(one -> token.access().within(one.access()))
                .filter(access -> !access.tables().isEmpty())
                .map(access -> new Token(token.text(), access));
    }

    private boolean mayHaveLostALimit(boolean usesLimits) {
        String unended = text.substring(Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r')) + 1);
        return !unended.isBlank() && !WHOLE_LIMIT.matcher(unended).find() && (usesLimits || unended.contains("name="));
    }

    /** Comments count as empty lines. */
    private List<String> lines() {
        return text.lines()
                .map(line -> line.replaceFirst("(^|\\s)#.*", "").strip())
                .toList();
    }

    private Token parse(String line, int number) {
        Matcher words = LINE.matcher(line);
        if (!words.matches()) {
            throw fault(
                    number,
                    " must be read, append, write or admin, then a token of at least " + MIN_LENGTH
                            + " characters, as UTF-8 text. `openssl rand -hex 32` makes one.");
        }
        Role role = Role.valueOf(words.group(1).toUpperCase(Locale.ROOT));
        String secret = words.group(2);
        if (role == Role.ADMIN && secret.length() > MAX_ADMIN_LENGTH) {
            throw fault(number, ": an admin token may have at most " + MAX_ADMIN_LENGTH + " characters.");
        } else if (OPTION.matcher(secret).find()) {
            throw fault(number, " lacks its token, or a space between that and name= or tables=.");
        }
        return new Token(secret, accessOf(role, words.group(3), number));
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
                throw fault(
                        line, ": after the token may come name=NAME and tables=A,B,PREFIX*. Neither holds a space.");
            }
        }
        return new Access(role, name == null ? Sender.UNNAMED : name, tables == null ? Access.ALL_TABLES : tables);
    }

    private LedgerlineException fault(int line, String what) {
        return LedgerlineException.badRequest("Line " + line + " of " + path + what);
    }

    /** Without the secrets. */
    @Override
    public String toString() {
        return path.toString();
    }
}
