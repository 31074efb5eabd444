# Damage deep in a long reply breaks that reply off

Open for the first reply, and fixed for its repeats. Listed as known bug 28, and with operator/06. Breaks K4 and O1.

**Found by** the check from outside, and by the independent test of the operator's tools.

**How it showed.** A plan that met damage after its first bytes broke off, and only the next was whole. Where the object was an only copy, every repeat broke off too, so `changes` and `files --stats` ended with `busy`, and never named the object.

**Cause.** A long reply is streamed, and its status has been sent by then.

**Fix.** A coordinator notes the path of a reply that met damage. It produces the next long reply for that path once without sending it, so that one falls back, or is refused as `corrupt` with the object's name. The Java client and the command line repeat by themselves. `files`, which cannot take its output back, asks again only to learn of the damage.
A first reply of JSON Lines ends with an `error` line that names the object, and its transfer is left unfinished. The line says `busy`, since clients repeat after no other code, and the repeat may fall back.

**Still open.** The first reply at each coordinator has the status 200 and lacks its end line, so nobody takes it for whole. An Arrow or Iceberg reply has no place for the cause.

**Why it stays.** The status goes out before the last object is read. Where that object is an only copy, no whole reply exists, and the status can be right only if nothing is sent until all
is read. That takes the reply's size in memory or on disk, which is unbounded, or two passes, which doubles every large plan and still breaks if the damage comes between them.
An error line with a regular end would make clients that check only HTTP take a part for the whole. Where a fallback exists, it reads other runs, so going on in it needs a record of the files already sent.

**Test.** `HttpListenerTest.itsRepeatNamesTheDamage` and `linesThatBreakOffEndWithTheDamageAndAskForARepeat`, and `CommandsTest.aPlanThatDamageCutsOffEndsAsCorrupt`. `soDoesTheFirstReply` is expected to fail.

**Cost.** One reply after damage begins only when it has been produced whole. If the only coordinator dies in a plan, `files` fails only after `--retry-for`.
