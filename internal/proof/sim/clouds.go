package sim

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// stopCleanly ends a node's process as SIGTERM does, or as the kill that follows if that takes too long. It then calls done.
func (w *world) stopCleanly(n *node, done func()) {
	s, giveUp := n.server, w.now+2*time.Second
	var poll func()
	poll = func() {
		if s == nil || s.dead || w.now >= giveUp || !slices.ContainsFunc(s.hosts, func(h *host) bool { return h != nil && !h.shard.Replica().Stopped() }) {
			w.crash(n, false)
			// Its marker is no use without the keeper, so it may be part of a cold start.
			if slices.ContainsFunc(n.disks, func(d *disk) bool {
				return d != nil && decode[wire.DiskState](w, d.state).GetVoucher().GetKeeper() != nil
			}) {
				n.forgotAt = w.now
			}
			done()
			return
		}
		s.run(func() {
			for _, h := range s.hosts {
				if h != nil {
					h.shard.Replica().Stop()
					s.wake(&h.loop)
				}
			}
		})
		w.reviewOutage()
		w.after(5*ms, poll)
	}
	poll()
}

// recreate stops a node cleanly. It mostly returns without its marker, and a later rollback may bring back the disk that it stopped with.
func (w *world) recreate(n *node) func() {
	down, due := false, false
	w.stopCleanly(n, func() {
		w.copyDisks(n)
		w.crash(n, !w.oneIn(4))
		if down = true; due {
			w.boot(n)
		}
	})
	return func() {
		if due = true; down {
			w.boot(n)
		}
	}
}

func (w *world) recreateBesideDead(n *node) func() {
	revive, restart := w.takeDown(pick(w, w.nodes...), false), w.recreate(n)
	restart()
	return revive
}

func (w *world) moveApart(*node) func() {
	if w.net.distance > 0 {
		return nil
	}
	w.net.distance = w.between(20*ms, 250*ms)
	return func() { w.net.distance = 0 }
}

// starveAll lets every member run for about half of the time, in uneven bursts.
func (w *world) starveAll(*node) func() {
	resumes, over := map[*node]func(){}, false
	var toggle func(n *node)
	toggle = func(n *node) {
		if resume := resumes[n]; resume != nil {
			resumes[n] = nil
			resume()
		} else if !over {
			resumes[n] = w.pause(n)
		}
		if w.reviewOutage(); !over {
			w.after(w.between(0, 400*ms), func() { toggle(n) })
		}
	}
	nodes := slices.Clone(w.nodes)
	toggleAll := func() {
		for _, n := range nodes {
			toggle(n)
		}
	}
	toggleAll()
	return func() {
		over = true
		toggleAll()
	}
}
