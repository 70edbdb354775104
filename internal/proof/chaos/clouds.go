package chaos

import (
	"errors"
	"sync"
	"time"
)

// split leaves each shard a majority in one half or the other.
func (v victim) split() (func() error, error) {
	nodes, network := v.random.Perm(len(v.cluster.Nodes)), v.cluster.network
	for _, one := range nodes[:len(nodes)/2] {
		for _, other := range nodes[len(nodes)/2:] {
			network.Cut(one, other)
			network.Cut(other, one)
		}
	}
	sleep(v.ctx, 2*v.plan.Lease)
	return func() error { network.Heal(); return nil }, nil
}

// distance ends only once a node that was restarted meanwhile has connected, and every door reaches every leader.
func (v victim) distance() (func() error, error) {
	delayAll := func(delay time.Duration) {
		for from := range v.cluster.Nodes {
			for to := range v.cluster.Nodes {
				v.cluster.network.Delay(from, to, delay)
			}
		}
	}
	delayAll(min(between(v.random, 50*time.Millisecond, 400*time.Millisecond), 250*time.Millisecond))
	sleep(v.ctx, 2*time.Second)
	start, err := v.kill()
	return func() error {
		defer delayAll(0)
		startErr := start()
		_, err := v.cluster.awaitWhole(v.ctx)
		return errors.Join(startErr, err)
	}, err
}

func (v victim) starveAll() (func() error, error) {
	const burst, lasts = 400 * time.Millisecond, 7 * time.Second
	var starving sync.WaitGroup
	for node, p := range v.cluster.Nodes {
		random := v.plan.random(streamFaults, v.random.Uint64(), uint64(node))
		starving.Go(func() {
			for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(between(random, 0, burst)) {
				p.Pause()
				time.Sleep(between(random, 0, burst))
				p.Resume()
			}
		})
	}
	return func() error { starving.Wait(); return nil }, nil
}
