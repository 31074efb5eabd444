package dev.ledgerline.server.security;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.http.Access;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bearer tokens in force, which follow a {@link TokenFile}. Thread-safe. */
public final class Tokens {
    /** How many tokens one request may show. During a rotation, a peer knows only the old one or only the new one. */
    static final int MOST_SHOWN = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);

    private volatile List<Token> tokens;
    private TokenFile lastRead;
    private String lastComplaint = "";

    /** Reads the file, and refuses one that cannot be used. */
    public Tokens(Path file) {
        this.lastRead = TokenFile.read(file);
        this.tokens = lastRead.tokens(List.of());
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
            if (isShown.test(token.bytes())
                    && (access == null || token.access().role().includes(access.role()))) {
                access = token.access();
            }
        }
        return access;
    }

    /** What this coordinator shows to the others: the file's first admin tokens for all tables, of which they need to know one. */
    public List<String> own() {
        return tokens.stream()
                .filter(token -> token.access().isFull())
                .limit(MOST_SHOWN)
                .map(Token::text)
                .toList();
    }

    /** Takes up changes to the file. A mistake in it adds no right, and keeps no removed token valid. */
    public synchronized void reload() {
        try {
            follow(TokenFile.read(lastRead.path()));
            lastComplaint = "";
        } catch (LedgerlineException e) {
            if (!e.detail().equals(lastComplaint)) {
                LOG.warn("Mend the token file. Until then it adds no right, and the next start fails. {}", e.detail());
            }
            lastComplaint = e.detail();
        }
    }

    private void follow(TokenFile file) {
        // A faulty file that has just changed may only be half written.
        boolean isSettled = file.equals(lastRead);
        lastRead = file;
        try {
            take(file.tokens(tokens));
        } catch (LedgerlineException faulty) {
            if (isSettled) {
                take(file.remainderOf(tokens));
            }
            throw faulty;
        }
    }

    private void take(List<Token> current) {
        if (!current.equals(tokens)) {
            tokens = current;
            LOG.info("Read {} tokens from {}", current.size(), lastRead);
        }
    }
}
