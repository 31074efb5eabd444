package dev.ledgerline.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a mount whose caches would hide another machine's commits. By default a Linux client remembers "no such
 * file" for up to a minute on NFS and for a second on SMB, so a coordinator that probes for the next log slot would
 * believe itself current. No test on one machine can show that, so the mount's options are checked instead.
 */
final class Mounts {
    private static final Path TABLE = Path.of("/proc/self/mounts");
    private static final Path SMB_CACHE = Path.of("/proc/fs/cifs/LookupCacheEnabled");
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    /** @param point with a closing slash */
    private record Mount(String point, String type, List<String> options) {}

    private Mounts() {}

    /** Checks nothing on systems other than Linux. */
    static void requireCoherent(Path root) throws IOException {
        if (Files.isReadable(TABLE)) {
            boolean smbCachesAbsence =
                    !Files.isReadable(SMB_CACHE) || !read(SMB_CACHE).startsWith("0");
            requireCoherent(root, read(TABLE), smbCachesAbsence);
        }
    }

    /** Checks the mount that holds the root, and those inside it. */
    static void requireCoherent(Path root, String table, boolean smbCachesAbsence) {
        String folder = withSlash(root.toString());
        List<Mount> visible = new ArrayList<>();
        Mount holder = new Mount("", "", List.of());
        for (Mount mount : table.lines().map(Mounts::parse).toList()) {
            if (!folder.startsWith(mount.point())) {
                if (mount.point().startsWith(folder)) {
                    visible.add(mount);
                }
            } else if (mount.point().length() >= holder.point().length()) {
                holder = mount;
            }
        }
        visible.add(holder);
        visible.forEach(mount -> check(root, mount, smbCachesAbsence));
    }

    private static String read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), UTF_8);
    }

    private static void check(Path root, Mount mount, boolean smbCachesAbsence) {
        if (smbCachesAbsence && List.of("cifs", "smb3").contains(mount.type())) {
            throw LedgerlineException.badRequest(("The store %s is on the SMB mount %s, whose cache can hide commits"
                            + " made on other machines. Write 0 to %s.")
                    .formatted(root, mount.point(), SMB_CACHE));
        }
        List<String> options = mount.options();
        boolean asksAgainForAbsent = options.contains("lookupcache=pos") || options.contains("lookupcache=none");
        boolean trustsCacheOnOpen = options.contains("nocto") || options.contains("softreval");
        if (List.of("nfs", "nfs4").contains(mount.type()) && (!asksAgainForAbsent || trustsCacheOnOpen)) {
            throw LedgerlineException.badRequest(("The store %s is on the NFS mount %s, whose caches can hide commits"
                            + " made on other machines. Mount it with lookupcache=positive, and without nocto or"
                            + " softreval.")
                    .formatted(root, mount.point()));
        }
    }

    private static Mount parse(String line) {
        String[] fields = line.split(" ", -1);
        String point = OCTAL_ESCAPE
                .matcher(fields[1])
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
        return new Mount(withSlash(point), fields[2], List.of(fields[3].split(",", -1)));
    }

    private static String withSlash(String path) {
        return path.endsWith("/") ? path : path + "/";
    }
}
