# Damage deep in a long reply breaks that reply off

Open for the first reply, and fixed for its repeats. Listed as known bug 28, and with operator/06. Breaks K4 and O1.

**Found by** the check from outside, and by the independent test of the operator's tools.

**How it showed.** A plan that met damage after its first bytes broke off, and only the next was whole. Where the object was an only copy, every repeat broke off too, so `changes` and `files --stats` ended with `busy`, and never named the object.

**Cause.** A long reply is streamed, and its status has been sent by then.

**Fix.** A coordinator notes the path of a reply that met damage. It produces the next long reply for that path once without sending it, so that one falls back, or is refused as `corrupt` with the object's name. The Java client and the command line repeat by themselves.

**Still open.** The first reply at each coordinator lacks its end line. To avoid that, every long reply would have to be produced twice, or remember what it has sent.

**Test.** `HttpListenerTest.itsRepeatNamesTheDamage`. `soDoesTheFirstReply` is expected to fail.

**Cost.** One reply after damage begins only when it has been produced whole.
