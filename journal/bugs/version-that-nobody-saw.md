# The check reported a version that nobody saw

A fault of the check's verdict. No evidence points at the product, and one possibility could not be ruled out.

**How it showed.** `PromisesOnS3Test` at `fa8a5d97`, at a load average of 250: "replies go up to version 3238 but nobody saw
version 1981", under the promise that versions have no gaps. The test deleted its record, so only the summary was left.

**What the summary shows.** The followers had read 3,121 of the 3,238 versions, so 117 were skipped by all three. The feed had
answered 410 eighteen times. Retention was 30 s, and single requests had waited for up to 22.6 s. A follower that gets 410 jumps
ahead, and acknowledged commits stand in for what it missed. Nothing stands in for a merge, or for a commit without a key whose
reply was lost. One thread read those, one after another, always beginning at the first coordinator and giving it 4 s.

| Suspect | Finding |
| --- | --- |
| A client's thread died | No. That fails the run with another message, before it is judged |
| The feed left a version out of a reply | No. `Versions.forEachWhile` takes only the next number, and otherwise ends in `corrupt` |
| The log lacked the version | The feed would have answered `corrupt` or 404. Neither came in 36,112 requests, and seven runs of `verify` found nothing |
| A follower served a slot that a fence had left out, which `c5597537` mended | That gives two contents for one version, not none. 9,294 comparisons between followers agreed |
| The version expired before anyone could read it | Fits all of the above. The only other way past a version is a read that fails for two minutes |
| It expired **early** | Not decidable: with a gap, retention was not judged. The waits suffice to explain it, and runs without a gap judge every 410 |

**Fix.** Such a run still fails, but under a line of its own, since the record is at fault. `GapRules` then judges what can be
judged: each unseen version must have been refused as expired, no such refusal may come before the retention has passed since an
earlier version was sent, and acknowledged commits behind the gap must be their versions. Twelve readers share the unexplained versions and
begin at different coordinators. A test that fails keeps its record.

**Not chosen.** Passing such a run would leave half of it unjudged. Holding versions back with a pin would stop the expiry that the check is
there to test. Searching for an order of the unanswered commits that explains every later reply would be sound, but clients that are 30 s behind are close to the
check's limit on hangs anyway.

**Test.** Four histories in `JudgeTest` that lack a version.
