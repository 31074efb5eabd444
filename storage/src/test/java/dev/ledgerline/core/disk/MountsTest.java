package dev.ledgerline.core.disk;

import static dev.ledgerline.core.store.StoreContract.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.api.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MountsTest {
    private static final String TABLE = """
            /dev/vda / ext4 rw,relatime 0 0
            files:/a /mnt/plain nfs4 rw,vers=4.2,hard 0 0
            files:/b /mnt/plain/inner nfs4 rw,vers=4.2,hard,lookupcache=pos 0 0
            files:/c /mnt/my\\040share nfs rw,vers=3,hard 0 0
            files:/d /mnt/uncached nfs rw,vers=3,lookupcache=none 0 0
            files:/e /mnt/loose nfs4 rw,nocto,lookupcache=pos 0 0
            systemd-1 /mnt/auto autofs rw 0 0
            files:/f /mnt/auto nfs4 rw 0 0
            //files/g /srv/cifs cifs rw,cache=strict,actimeo=0 0 0
            //files/h /srv/smb3 smb3 rw,cache=none 0 0
            """;

    @ParameterizedTest
    @ValueSource(strings = {"/mnt/plain", "/mnt/plain/store", "/mnt/my share/s", "/mnt/loose", "/mnt/auto/s", "/mnt"})
    void anNfsMountThatCachesAbsenceIsRefused(String root) {
        assertFailsWith(
                ErrorCode.BAD_REQUEST,
                "lookupcache=positive",
                () -> Mounts.requireCoherent(Path.of(root), TABLE, true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/srv/cifs/store", "/srv/smb3"})
    void anSmbMountIsRefusedUnlessItsCacheOfAbsenceIsOff(String root) {
        assertFailsWith(
                ErrorCode.BAD_REQUEST, "LookupCacheEnabled", () -> Mounts.requireCoherent(Path.of(root), TABLE, true));
        assertThatCode(() -> Mounts.requireCoherent(Path.of(root), TABLE, false))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/var/store", "/mnt/plainer", "/mnt/plain/inner/store", "/mnt/uncached"})
    void localDisksAndCoherentMountsPass(String root) {
        assertThatCode(() -> Mounts.requireCoherent(Path.of(root), TABLE, true)).doesNotThrowAnyException();
    }
}
