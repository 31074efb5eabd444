package dev.ledgerline.peers;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * Spares the peers two costs that Hadoop has on a local disk and not on object storage: a checksum file beside each
 * file, and a {@code chmod} process for each.
 */
public final class BareFileSystem extends LocalFileSystem {
    private static final class WithoutPermissions extends RawLocalFileSystem {
        @Override
        public void setPermission(Path file, FsPermission permission) {
            // New files keep the process's default.
        }
    }

    public BareFileSystem() {
        super(new WithoutPermissions());
        setVerifyChecksum(false);
        setWriteChecksum(false);
    }

    static Configuration configuration() {
        Configuration hadoop = new Configuration();
        hadoop.set("fs.file.impl", BareFileSystem.class.getName());
        return hadoop;
    }
}
