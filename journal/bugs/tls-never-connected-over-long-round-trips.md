# With TLS, members never connected over long round trips

**Found** by a model, on real processes whose proxies gave each link a round trip of 320 ms. 5179be2 does the same.

**How it showed.** Open connections worked. After one reset of them there was no leader for the 35 s watched, and each member logged "no reply for a second".

**Cause.** A new connection had the 1.2 s that an open one may be silent. With TLS it needs four round trips: TCP, TLS, HTTP/2 and the greeting.
From reading, `Join` had a like fault. Its 3 s covered those round trips and the peer's 2 s search for a silent member, so above 250 ms such a member could not be replaced.

**Fix.** The end of the handshakes counts as a reply, and `Join`'s time starts there too.

**Cost.** None for a peer that is dead or silent, which is given up as soon as before. A `Join` to one that is slow in both steps can take 6 s.

**Test.** `TestMembersConnectWithTLSOverLongRoundTrips`, `TestAJoinOverLongRoundTripsOutlastsTheSearchForASilentMember`.

**Still open.** Above 400 ms the three handshakes alone pass 1.2 s: `TestKnownBugMembersDoNotConnectWithTLSOverVeryLongRoundTrips`.
More patience for each attempt was weighed and not tried, since it slows the return from every silent partition. Counting each byte of a handshake as a reply would not, but the 2 s of a call back would then end at 500 ms.
