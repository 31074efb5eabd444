# Python took cut replies of S3 for whole ones

Fixed.

**Found by** independent model testers (`verification/finds/clients/62`).

**How it showed.** One reply of S3 was cut after its status line.

- In a read, `scan` failed with `corrupt`, and advised removing a sound file.
- At the end of an upload in parts, an append of 200 files was confirmed without its one file of 12 MB.

**Cause.** pyarrow takes such a reply for a success without headers or body, so an object seems empty or holds whatever was in memory, or an upload seems done. S3 sends the status that ends an upload before it knows the outcome.
Above 127 files, the writer looks for only a sample.

**Fix.** A read counts only if it has overwritten a random mark at its buffer's end, and an empty object only if the reply had an `ETag`. Comparing lengths was tried first, and failed: pyarrow reports all the bytes that were asked for.
After an upload that may have gone in parts, the writer asks for the object's size.
Each is tried three times, and then gives `busy`. Looking for every file would cost a request for each small one too, whose status is its outcome.

**Test.** `S3Test` in `python/tests/test_stores.py`.

**Cost.** One HEAD for each file of 5 MiB or more.
