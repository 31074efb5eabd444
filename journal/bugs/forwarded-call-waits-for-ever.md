# A forwarded call that was lost on the way waited for ever

Fixed. Listed as leads-store/08. Breaks F1, F2 and L7.

**Found by** the independent test of the review's leads.

**How it showed** A proxy swallowed some forwarded commits but passed pings. They filled the follower's lane, and it answered no
commit for any table.

**Cause** A call was given up only if pings failed, and those use other connections.

**Fix** Each call has an id, and a ping's answer names the calls that the peer has been at for over 2 s. A call that goes unnamed
for 5 s is given up, and ends like one whose connection broke. A fixed limit would have failed long merges and restores.

**Test** `HttpPeersTest.aCallThatALivingPeerNeverNamesIsGivenUpThoughNoThreadWaitsForIt` and
`aCallThatThePeerNamesIsAwaitedPastThatLimit`.

**Cost** A header and a timer for each forwarded call. A ping can now be answered with 200 and a body.
