package chaos

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/proof/lab/links"
)

const (
	failover = check.Effect_EFFECT_FAILOVER
	outage   = check.Effect_EFFECT_OUTAGE
)

var nodeFaults = []fault{
	{kind: "kill", effect: failover, inject: victim.kill},
	{kind: "pause", effect: failover, inject: victim.pause},
	{kind: "freeze", effect: failover, inject: victim.freeze},
	{kind: "reboot", effect: failover, inject: victim.reboot},
	{kind: "recreate", effect: failover, inject: victim.recreate},
	{kind: "isolate", effect: failover, inject: cutPeers(true, true)},
	{kind: "cut-outgoing", effect: failover, inject: cutPeers(true, false)},
	{kind: "cut-incoming", effect: failover, inject: cutPeers(false, true)},
	{kind: "cut-one-link", effect: failover, inject: cut(func(v victim, n *links.Network) {
		nodes := len(v.cluster.Nodes)
		other := (v.node + 1 + v.random.IntN(nodes-1)) % nodes
		n.Cut(v.node, other)
		n.Cut(other, v.node)
	})},
	// A client leaves a silent node, so the replies that the cut holds are never read.
	{kind: "drop-replies", effect: failover, inject: cut(func(v victim, n *links.Network) { n.Cut(v.node, v.cluster.clients()) })},
	// The requests arrive when the cut ends, long after their clients sent them elsewhere.
	{kind: "delay-requests", effect: failover, inject: cut(func(v victim, n *links.Network) { n.Cut(v.cluster.clients(), v.node) })},
	{kind: "slow-disk", effect: failover, inject: victim.slowDisk},
	{kind: "slow-node", effect: failover, inject: victim.slowNode},
	{kind: "wipe-disk", effect: failover, losesState: true, inject: victim.wipeDisk},
	{kind: "old-disk", effect: failover, losesState: true, inject: victim.oldDisk},
	{kind: "damage-disk", effect: failover, losesState: true, inject: victim.damageDisk},
	{kind: "slow-all-disks", effect: check.Effect_EFFECT_OVERLOAD, everyNode: true, inject: onEveryNode(victim.slowDisk)},
	{kind: "split", effect: failover, everyNode: true, inject: victim.split},
	{kind: "distance", effect: check.Effect_EFFECT_OVERLOAD, everyNode: true, inject: victim.distance},
	{kind: "starve-all", effect: check.Effect_EFFECT_OVERLOAD, everyNode: true, inject: victim.starveAll},
	{kind: "kill-all", effect: outage, everyNode: true, inject: onEveryNode(victim.kill)},
	{kind: "reboot-all", effect: outage, everyNode: true, inject: victim.rebootAll},
	{kind: "recreate-beside-dead", effect: outage, everyNode: true, inject: victim.recreateBesideDead},
	{kind: "override", effect: outage, everyNode: true, inject: victim.override},
}

type injection = func(victim) (mend func() error, err error)

func cut(links func(victim, *links.Network)) injection {
	return func(v victim) (func() error, error) {
		links(v, v.cluster.network)
		return func() error { v.cluster.network.Heal(); return nil }, nil
	}
}

// cutPeers leaves the node its clients, so that it is asked while it knows no better.
func cutPeers(outgoing, incoming bool) injection {
	return cut(func(v victim, n *links.Network) {
		for other := range v.cluster.Nodes {
			if outgoing {
				n.Cut(v.node, other)
			}
			if incoming {
				n.Cut(other, v.node)
			}
		}
	})
}

// freeze pauses a node, and wakes it to fresh reads before it can hear its peers. After a plain pause
// a leader learns of its successor at once, and the reads that wait for it are older than the successor.
func (v victim) freeze() (func() error, error) {
	v.process.Pause()
	heal, err := cutPeers(true, true)(v)
	return func() error {
		v.process.Resume()
		return errors.Join(v.peekThrough(v.ctx, v.cluster.addresses[v.node]), heal())
	}, err
}

// onEveryNode pauses all the nodes first, so that none sees another fail.
func onEveryNode(inject injection) injection {
	return func(v victim) (func() error, error) {
		for _, p := range v.cluster.Nodes {
			p.Pause()
		}
		var mends []func() error
		for _, v.node = range v.random.Perm(len(v.cluster.Nodes)) {
			v.process = v.cluster.Nodes[v.node]
			mend, err := inject(v)
			if err != nil {
				return nil, err
			}
			v.process.Resume()
			mends = append(mends, mend)
		}
		return func() (err error) {
			for _, mend := range mends {
				err = errors.Join(err, mend())
			}
			return err
		}, nil
	}
}

func (v victim) slowDisk() (func() error, error) {
	delay := between(v.random, 100*time.Millisecond, time.Second)
	return func() error { return local.SetSyncDelay(0, v.process) }, local.SetSyncDelay(delay, v.process)
}

// slowNode lets a node run half of the time, for long enough that the balancer takes its leaders away.
func (v victim) slowNode() (func() error, error) {
	const slice, lasts = 30 * time.Millisecond, 7 * time.Second
	done := make(chan struct{})
	go func() {
		defer close(done)
		for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(slice) {
			v.process.Pause()
			time.Sleep(slice)
			v.process.Resume()
		}
	}()
	return func() error { <-done; return nil }, nil
}

// reboot loses the sync marker, and keeps the disk.
func (v victim) reboot() (func() error, error) {
	_, err := v.kill()
	return v.startShakily, errors.Join(err, v.loseMarker())
}

// rebootAll is a cold start, which leaves the orphans from before it to the operator.
func (v victim) rebootAll() (func() error, error) {
	from := v.history.now()
	v.coldStarted.Store(true)
	mend, err := onEveryNode(victim.reboot)(v)
	return func() error {
		err := mend()
		if err == nil {
			_, err = v.cluster.awaitWhole(v.ctx)
		}
		v.history.fault("", "", check.Effect_EFFECT_COLD_START, from, v.history.now())
		return err
	}, err
}

func (v victim) loseMarker() error {
	dir := v.cluster.MarkerDir(v.node)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	_ = os.Mkdir(dir, 0o700) // Where there is no memory-backed folder, the node has no marker to lose.
	return nil
}

// startShakily crashes one boot in three again, during its recovery or just after.
func (v victim) startShakily() error {
	again, after := v.random.IntN(3) == 0, between(v.random, 0, 200*time.Millisecond)
	if err := v.start(); err != nil || !again {
		return err
	}
	sleep(v.ctx, after)
	if _, err := v.kill(); err != nil {
		return err
	}
	return v.start()
}

// changeDisk kills or reboots a node, and changes its disk while it is down.
func (v victim) changeDisk(change func(dir string) error) (func() error, error) {
	down := v.kill
	if v.random.IntN(2) == 0 {
		down = v.reboot
	}
	if _, err := down(); err != nil {
		return nil, err
	}
	return v.startShakily, change(v.process.DataDir)
}

func (v victim) wipeDisk() (func() error, error) { return v.changeDisk(os.RemoveAll) }

// oldDisk puts back a copy from a second ago, or the one that it took last time.
func (v victim) oldDisk() (func() error, error) {
	old := v.process.DataDir + ".old"
	if _, err := os.Stat(old); v.random.IntN(2) == 0 || err != nil {
		if _, err := v.kill(); err != nil {
			return nil, err
		}
		if err := errors.Join(replaceFolder(old, v.process.DataDir), v.start()); err != nil {
			return nil, err
		}
		sleep(v.ctx, time.Second)
	}
	return v.changeDisk(func(dir string) error { return replaceFolder(dir, old) })
}

func replaceFolder(dir, with string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.CopyFS(dir, os.DirFS(with))
}

// damageDisk flips a bit in each of some of the larger files, which are logs and snapshots.
func (v victim) damageDisk() (func() error, error) {
	v.mu.Lock()
	v.damaged = append(v.damaged, v.process)
	v.mu.Unlock()
	// The files differ from run to run, and must not change the faults that follow.
	random := v.plan.random(streamFaults, v.random.Uint64(), 1)
	return v.changeDisk(func(dir string) error {
		return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || random.IntN(3) == 0 {
				return err
			}
			data, err := os.ReadFile(path)
			if err != nil || len(data) < 8<<10 {
				return err
			}
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			return os.WriteFile(path, data, 0o600)
		})
	})
}
