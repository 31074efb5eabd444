# A slow Spark merge erased a column that was added meanwhile

Fixed. Breaks E2, A6 and E8.

**Found by** an independent model tester.

**How it showed.** A `MERGE` took over 25 s to analyse, while another writer added a column under a dropped one's name and filled it. Its values became null (`verification/finds/clients/03`).

**Cause.** The statement's hold had lapsed, so it moved to a newer version, with its old columns. The guard on unknown columns took the new one's stored name for one that Delta had dropped.

**Fix.** A rewrite moves to a newer version only if that has the same columns. It then knows every name that Ledgerline has made up for its files.

**Test.** `NewColumnsTest.aRewriteThatMovesToANewerVersionErasesNoColumnOfIt`.

**Cost.** Such a statement gets `conflict`.
