# What may a shard do after a cold start, before it has read the store?

## The problem

Three disks that come back from a snapshot look just like a power cut. Only the store can tell, since the later history has left a head there.
At dc786b82 a shard served at once and looked meanwhile. Beside a paused store, 36 of 36 listings lacked an acknowledged file. Such a copy also acknowledged commits, which a takeover then left out, and accepted revoked credentials.

Promise 1 said that commits go on while the store is down, and promise 12 that an old disk catches up before it answers. After a cold start beside a silent store, both cannot hold.

## Options

| Option | Safe | Cost | |
| --- | --- | --- | --- |
| Wait 20 s, and then go on | Only for 20 s | 20 s | A slow store still gives a stale listing. Not built. |
| Reads wait, and commits go on | Listings are. Commits need a salvage, which has limits, and a retry can be called late though it committed. | Reads | Not built. |
| Wait until the epoch's first link is settled | Yes | 7 s after every cold start. A store that lacks files settles nothing, so nobody could list or remove them. | Not built. |
| **Wait until the head has been read** | Yes | One or two listings for each replica. No service while the store is down too. | Chosen |

While the store is down, writers can upload nothing and readers can open nothing, so little is lost unless only the coordinators are cut off. Settings and recoveries do not wait, so an operator can still move to another store.

Each replica looks, and the first to succeed tells the others through the log. They keep that in memory only. So this needs no level, and protects a cluster as soon as its programs are replaced. The news names its epoch, so it does not count after another cold start.

A shard in which the rival has saved nothing would pass its own look. So it also reads shard 0's head, which moves every 5 s.

## What went wrong

The first build throttled commands. The simulator's checker called that a breach of promise 8 in most seeds with a power cut, and its operator gave up on the refusal. The checker was right: to a worker this is an outage.
Commands now wait in the leader, and the shard's clock stands still. The checker and the fixed seeds are unchanged. The simulator tells it of one more outage: a shard that awaits its look while the store is down, cut off or has lost objects. One fresh seed in 400 needed that.

The second build had each replica wait for its own look. A tester, also a model, showed that one member with wrong keys for the store then stopped the shards that it led.
The same tester had old disks serve beside an *empty* store, which shows no rival, and take settings before the look. Those now wait.
Old disks also *told* their old settings. Simply refusing that was built and undone: the command line reads them before it moves the store, which is the way out if that is gone. It now asks for unproven ones, and every other caller waits (`TestOldDisksTellNoSettingsWhileTheStoreIsSilent`).

Six older tests made a cold shard act while its store was down. Five now use a store that can be read and takes no write, which holds back the link just the same. The sixth demands the wait.

## Cost

Promise 1 has an exception that it lacked: no service after a power cut of all members while the store is down too. Copies of the folders stop serving once their original has run again.
