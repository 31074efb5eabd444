# Steady Iceberg loads took a coordinator past its `--memory`

Fixed. Listed as limits/07.

**Found by** an independent model tester.

**How it showed.** Some hundred loads a second through manifests took the resident set to 1,048 MiB, with the heap unchanged.

**Cause.** Avro's codec makes a `Deflater` for each file and never ends it. Its 256 KiB of native memory stay until a collection finds it.

**Fix.** `AvroDeflate` ends its deflater after each block, for both writers of Avro files. The other native codecs in a coordinator are pooled or closed.

**Test.** `AvroFilesTest.writingManyFilesLeavesNoNativeMemoryBehind`.

**Cost.** A deflater is set up for each block of 64 KB.
