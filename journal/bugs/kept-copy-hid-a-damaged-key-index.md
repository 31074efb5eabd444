# A kept copy hid a damaged key index

One seed of the simulation flipped a bit in a key index on a remote store, and cleanup still accepted the floor that named it.
Cleanup deletes the older roots from which that index could have been rebuilt. A later commit changed the seed's schedule, so it passed again without a fix.

`RunKeys.verifyChecksums` read the index's directory from the store, but its pages from the local disk's copy. It now reads both from the store.

`KeyIndexTest.aKeptCopyHidesNoDamageInTheStore` keeps a copy, damages the original, and fails without the change.
