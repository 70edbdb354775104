# With TLS, members never connected over long round trips

**Found** by a model, on real processes whose proxies gave each link a round trip of 320 ms. 5179be2 does the same.

**How it showed.** Open connections worked. After one reset of them there was no leader for the 35 s watched, and each member logged "no reply for a second".

**Cause.** A new connection had the 1.2 s that an open one may be silent. With TLS it needs four round trips: TCP, TLS, HTTP/2 and the greeting.
From reading, `Join` had a like fault. Its 3 s covered those round trips and the peer's 2 s search for a silent member, so above 250 ms such a member could not be replaced.

**Fix.** The end of the handshakes counts as a reply, and `Join`'s time starts there too.

**Cost.** None for a peer that is dead or silent, which is given up as soon as before. A `Join` to one that is slow in both steps can take 6 s.

**Test.** `TestMembersConnectWithTLSOverLongRoundTrips`, `TestAJoinOverLongRoundTripsOutlastsTheSearchForASilentMember`.

**Later.** Above 400 ms the three handshakes alone passed 1.2 s. They now have 2 s, and so have those of a call back, apart from its question.
That was feared to slow the return from a silent partition, but TCP repeats its first packet after a second in either case. Members with TLS connect over 600 ms in the test, and over 500 ms in chaos.
