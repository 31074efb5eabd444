# How far 0.4.0 has been checked

[The list of bugs](bugs/README.md) names about 260 that were fixed with format 4, and 49 that are open, wholly or in part. None of these checks ran after the last fixes.

| Check | Commit | Result |
| --- | --- | --- |
| All 253 scripts of the bugs known at 70efe6d1, without their controls | `879849f9` | 251 right, on an overloaded machine. `log/07` met another server on its port, and `record/06` just passed its 3 s. Alone, both were right, the second in 2.7 s |
| [The model test](model-test.md), 30 minutes, seeds 41000 to 41004 | `172661c0` | **One bug**, [since fixed](bugs/negative-nan-broke-the-row-feed.md). One seed ended early at a rightful refusal of `recover`, for which the test now passes `--discard`. Neither seed was run again |
| [The fault check](bugs/failover-on-busy-coordinators.md#on-quiet-cores), three in a row | `1f017462` | Two passed. **One failed** the 3 s, with 8.49 s |
| [The main job](cost-of-format-4.md) against 70efe6d1, at 60M files | `1e27e48e` | Every answer right. Commits and the merge are slower |

The latest independent model testers found 12 bugs in `879849f9`, in well under an hour each, six of them losses or false outcomes. So more are likely.
Most fixes after that commit have had their own tests and CI, but no independent tester, and their cost is not in those figures.
