# Clean stops without a marker

**Decision, which stands.** A clean stop may leave a voucher with one peer, which then stands in for the sync marker. [Replication](../internal/core/replica/README.md#clean-stops) has the rules.

## The problem

A new container, like a reboot, loses the marker. The member then needs a census, which in a group of three needs both others. So with one member dead, recreating a second pod stopped every shard until the first came back.
A script of five commands showed it. Kubernetes recreates pods as a matter of routine, and most of all while a zone is in trouble.

## What cannot be had

Take the disk S that a clean stop of A leaves, and peers B and C. Suppose that some boot from S may go on with C alone, and some boot from S without a marker may go on with B alone.
Cut B off, and let the first commit with C. Then lose C, and roll A back to S. Neither A nor B can tell this from the second case, so they lose the commit, with only one disk at fault.

So each stop must choose: any peer, provided that the marker is there, or one named peer, marker or not.

| Option | Against |
| --- | --- |
| A flag on the disk that says "stopped cleanly" | Every copy of the disk has it too. |
| A voucher with each peer | The argument above |
| A voucher that a boot with its marker may ignore | The same |
| The store as the witness | It would serve whichever peer is dead. But a cluster may have no store, a store may be rolled back, and images of the cluster share it. |
| Always leave a voucher | A plain restart, which today survives the death of either peer, would survive only one's. |
| **Leave one if a peer is missing, or if the last boot had no marker** | A restart beside a dead member is bound to the third, even if the dead one returns and the third dies. |

A pod comes without a marker at each recreation, so from its second on it always leaves one. A process under systemd does so only beside a dead member, or once after a reboot.

## Same generation, or a new one

The first sketch made the voucher a third kind of proof in the census, which needs no new message. It fails in a group of five. A recovers through a barrier without its keeper, runs, and is rolled back.
Its next generation may rank above the one that ran, and the keeper vouches for it. Going on in the *same* generation has no such hole, since a majority refuses it. It also changes no life, so it cannot add up to a cold start.

## The search

`TestNoOldDiskAndNoSecondCopyIsEverVouchedFor` visits every state of one seat on two machines, with any past disk, any past message at any time, crashes between a sync and its marker, and a keeper that restarts or reboots.
It calls the shipped `Keep` and `Granted`. With two stops and two promises there are 626,698 states for three boots.

**It broke the first design, in nine steps.** A voucher had only a number. The stop's write landed, the process died before its marker moved, and the disk before that write was put back, which the marker allows.
The next stop used the same number, and a copy of the undone write could claim it. A voucher now has a random name too.

**It missed a hole that a second model's review found.** A boot that is still claiming may write, as when it hears of a peer's new generation, and each write set the marker. So an old disk whose process then restarted had a marker that fitted, repeated the marker's claim, and voted.
The search had no such step. It now has, and such a write sets no marker: `TestWhatAnOldDiskStoresWhileItClaimsEarnsItNoMarker`.

Ten flaws are planted in the search, and each is found. Two are also planted in the real replica, where `newVoucherStorm` loses an applied entry to each.

## Pods in turn looked like a power cut

A start is cold if no replica's life is the recorded one. Lives were recorded only in a term's first entry. So recreating both followers and then the leader was a cold start in four simulated runs of four: a new epoch, a backup, and uploads that are never swept.
Rolling reboots had done the same all along. A leader now logs a recovery as soon as it hears of it.

## What is left

- A pod that is killed, or whose machine loses power, beside a dead member still waits. Nothing was left that could vouch for it.
- The first recreation of a pod in a whole cluster leaves no voucher, so it waits if a member dies while it is down. Later ones wait only if that member is the keeper.
- A boot without a marker that dies between the grant and its next sync has spent its voucher.
- If the two others both lose their markers, a member that has left a voucher recovers too, marker or not. That is a cold start.
