package demo

import (
	"fmt"
	"io"
	"strings"
	"sync"
)

const (
	barWidth = 30
	barSteps = 5
)

// bar prints a new line at each step of the way, so that it reads as well in a log as on a terminal.
type bar struct {
	out   io.Writer
	what  string
	total int

	mu    sync.Mutex
	steps int
}

func (d *demo) newBar(what string, total int) *bar { return &bar{out: d.out, what: what, total: total} }

func (b *bar) show(done int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	share := func(of int) int { return min(done, b.total) * of / b.total }
	if share(barSteps) > b.steps {
		b.steps = share(barSteps)
		fmt.Fprintf(b.out, "   [%-*s] %s of %s %s\n", barWidth, strings.Repeat("#", share(barWidth)), count(done), count(b.total), b.what)
	}
}
