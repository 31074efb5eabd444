# A proxy's own status made commands delete committed files

Fixed. Listed as leads-store/01 and leads-store/09. Breaks B3, B7 and W14.

**Found by** the independent test of the leads on stores and proxies.

**How it showed.** One plain 404 for `GET T/merges/{id}` made a delete sweep away the files of another command's open merge. A 404 or 400 in place of a landed commit's answer made `append` delete that commit's files.

**Cause.** Both took an error for proof that a commit could never land.

**Fix.** The sweep touches only a merge that a successful list of the table's merges does not show as open. `append` and `optimize` delete their files only after a coordinator's own `conflict` with no lost reply before it, or a skipped epoch. After any other failure the files' note stays, and vacuum decides by a claim in the log.

**Test.** `MergeLeftoversTest.theFilesOfAnOpenMergeStayWhateverErrorSaysThatItIsGone`, `ProxyFaultsTest.aStatusOfTheProxyAfterALandedCommitCostsNoFile`.

**Cost.** One more request for each merge or delete. The files of a commit that is refused for another reason than a conflict stay until a vacuum a day later.
