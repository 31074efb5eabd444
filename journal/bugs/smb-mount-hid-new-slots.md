# A store on an SMB mount could serve an old version

Fixed. Breaks R2.

**Found by** reading the manual's caveats. It has not been seen to happen.

**How it showed.** The manual said that SMB was not checked. Linux's SMB client remembers an absent name for a second
(`cifs_d_revalidate`), whatever the mount's options. A coordinator that probes for the next slot could miss another machine's commit.

**Cause.** The start-up check of mounts knew only NFS.

**Fix.** A store on a `cifs` or `smb3` mount is refused unless `/proc/fs/cifs/LookupCacheEnabled` is 0.

**Test.** `MountsTest.anSmbMountIsRefusedUnlessItsCacheOfAbsenceIsOff`, on a made-up table of mounts. No SMB server was tried.

**Cost.** Such a store is refused until the cache is off, also if only one machine uses it.
