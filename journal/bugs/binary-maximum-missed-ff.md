# A cut binary maximum did not cover 0xFF

Fixed. Listed as reads/05. Breaks R9.

**Found by** the independent test of reads.

**How it showed.** A file was left out for a literal that went on with 0xFF after the cut maximum.

**Cause.** A cut maximum is widened by one byte 0xFF, which is above all text but not above all bytes.

**Fix.** A literal is cut after its first 0xFF. No stored bound holds that byte otherwise, so no other answer changes.

**Test.** `PruningRulesTest`, the binary rows.

**Cost.** None.
