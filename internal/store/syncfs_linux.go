package store

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// syncGroup shares each syncfs among all the writes that waited for it.
type syncGroup struct {
	running sync.Mutex
	mu      sync.Mutex
	next    *syncRound
}

type syncRound struct {
	done chan struct{}
	err  error
}

func (g *syncGroup) sync() error {
	g.mu.Lock()
	round := g.next
	if round != nil {
		g.mu.Unlock()
		<-round.done
		return round.err
	}
	round = &syncRound{done: make(chan struct{})}
	g.next = round
	g.mu.Unlock()
	g.running.Lock()
	defer g.running.Unlock()
	g.mu.Lock()
	g.next = nil
	g.mu.Unlock()
	defer close(round.done)
	var root *os.File
	if root, round.err = os.Open("."); round.err == nil {
		defer root.Close()
		round.err = unix.Syncfs(int(root.Fd()))
	}
	return round.err
}
