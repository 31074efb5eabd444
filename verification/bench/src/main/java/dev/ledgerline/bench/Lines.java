package dev.ledgerline.bench;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;

/** Prints figures the same way in every locale, and at once, since the next may be minutes away. */
public final class Lines {
    private Lines() {}

    @FormatMethod
    public static void print(PrintWriter out, String format, Object... values) {
        out.println(String.format(Locale.ROOT, format, values));
        out.flush();
    }

    public static void toFile(Path file, Consumer<PrintWriter> content) {
        StringWriter text = new StringWriter();
        content.accept(new PrintWriter(text));
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, text.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
