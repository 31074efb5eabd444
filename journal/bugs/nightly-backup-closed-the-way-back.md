# The first backup after an upgrade closed the way back

Fixed.

**Found by** an independent model tester (`verification/finds/operator/40`).

**How it showed.** After one backup by this release into the same folder, 70efe6d1 could recover none of its own: it asked for an upgrade.

**Cause.** That release reads all manifests, and passes over damaged ones only. A later format is no damage.

**Fix.** Manifests and saved indexes have new kinds, which it does not know and so passes over. A series of their own would have let the two releases give out the same numbers, and hidden which backup is the newest.

**Test.** `LastingBackupsTest.aReleaseOfFormat3TakesNoNewObjectForOneOfItsOwn`.

**Cost.** That release calls the later backups damaged, and needs `--version`. The next format must change these kinds again.
