package dev.ledgerline.check.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;

/** One bearer token for each role, kept in the coordinators' own file format. */
public record Tokens(String read, String write, String admin) {
    public static Tokens random() {
        return new Tokens(fresh(), fresh(), fresh());
    }

    public static Tokens from(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        return new Tokens(first("read ", lines), first("write ", lines), first("admin ", lines));
    }

    public void save(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.write(file, List.of("read " + read, "write " + write, "admin " + admin));
    }

    private static String fresh() {
        return (UUID.randomUUID() + "" + UUID.randomUUID()).replace("-", "");
    }

    private static String first(String role, List<String> lines) {
        return lines.stream()
                .filter(line -> line.startsWith(role))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The token file needs a line '" + role + "TOKEN'."))
                .substring(role.length())
                .strip();
    }
}
