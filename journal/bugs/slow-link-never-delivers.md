# A slow link between members never delivered a large message

**Found by** a model that read the journal. Another showed it in a test of the transport.

**How it showed.** At 400 kB/s a message of 1 MiB was cut off and sent again for as long as the test ran.

**Cause.** A receipt follows only a whole parcel, and a connection with no receipt for a second is replaced.

**Fix.** The connection that follows one which fell silent sends pieces of 32 KiB, if its peer's release takes them. Snapshots are copied in chunks of 128 KiB, not 1 MiB.

**Rejected.** More patience while a large message is out: a loaded link that is cut would be noticed that much later.

**Cost.** One more copy of each large parcel on such a connection. A link below about 300 kbit/s still counts as silent.

**Test.** `TestALargeMessageCrossesASlowLink`.
