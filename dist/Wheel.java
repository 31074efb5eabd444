import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDateTime;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Usage: {@code java Wheel.java PROJECT FOLDER}. Makes the wheel of the Python package, so that building a release takes
 * no Python. PythonPackageIT holds it to the one that pip makes.
 */
final class Wheel {
    private static final Pattern QUOTED = Pattern.compile("\"([^\"]*)\"");

    private final ZipOutputStream zip;
    private final StringBuilder record = new StringBuilder();

    private Wheel(ZipOutputStream zip) {
        this.zip = zip;
    }

    public static void main(String[] arguments) throws IOException, NoSuchAlgorithmException {
        Path sources = Path.of(arguments[0], "src");
        String settings = Files.readString(Path.of(arguments[0], "pyproject.toml"));
        String name = textsOf("name", settings).get(0);
        String release = name + "-" + textsOf("version", settings).get(0);
        Path file = Files.createDirectories(Path.of(arguments[1])).resolve(release + "-py3-none-any.whl");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file));
                Stream<Path> tree = Files.walk(sources.resolve(name))) {
            Wheel wheel = new Wheel(zip);
            for (Path source : tree.filter(Wheel::isShipped).sorted().toList()) {
                wheel.add(sources.relativize(source).toString(), Files.readAllBytes(source));
            }
            wheel.describe(release + ".dist-info/", settings);
        }
    }

    private static boolean isShipped(Path file) {
        return file.toString().endsWith(".py") || file.endsWith("py.typed");
    }

    /** The quoted texts on a key's line. */
    private static List<String> textsOf(String key, String settings) {
        Matcher line = Pattern.compile("(?m)^" + key + " = (\".*\"|\\[.*])$").matcher(settings);
        if (!line.find()) {
            throw new IllegalArgumentException("pyproject.toml must give '" + key + "' on one line.");
        }
        return QUOTED.matcher(line.group(1)).results().map(text -> text.group(1)).toList();
    }

    private void describe(String folder, String settings) throws IOException, NoSuchAlgorithmException {
        StringBuilder metadata = new StringBuilder("Metadata-Version: 2.4\n");
        for (List<String> field : List.of(
                List.of("Name", "name"),
                List.of("Version", "version"),
                List.of("Summary", "description"),
                List.of("Requires-Python", "requires-python"),
                List.of("Requires-Dist", "dependencies"))) {
            textsOf(field.get(1), settings).forEach(text -> metadata.append(field.get(0) + ": " + text + "\n"));
        }
        add(folder + "METADATA", metadata.toString().getBytes(UTF_8));
        String format = "Wheel-Version: 1.0\nGenerator: ledgerline\nRoot-Is-Purelib: true\nTag: py3-none-any\n";
        add(folder + "WHEEL", format.getBytes(UTF_8));
        add(folder + "RECORD", (record + folder + "RECORD,,\n").getBytes(UTF_8));
    }

    private void add(String path, byte[] content) throws IOException, NoSuchAlgorithmException {
        ZipEntry entry = new ZipEntry(path);
        // The same sources give the same bytes.
        entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
        zip.putNextEntry(entry);
        zip.write(content);
        byte[] hash = MessageDigest.getInstance("SHA-256").digest(content);
        record.append(
                path + ",sha256=" + Base64.getUrlEncoder().withoutPadding().encodeToString(hash) + "," + content.length + "\n");
    }
}
