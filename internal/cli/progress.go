package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/mattn/go-isatty"

	"github.com/quarrystone/tamp/internal/words"
)

const (
	barWidth = 30
	// Off a terminal each step is a line, so there are few.
	loggedSteps, drawnSteps = 5, 1000
	// Less work than this is over before a bar could be read.
	minBarTotal = 1000
)

// A progressBar counts files. It is safe for concurrent use.
type progressBar struct {
	out      io.Writer
	what     string
	total    int
	terminal bool
	// slow is for work of which even a little takes long.
	slow        bool
	mu          sync.Mutex
	done, shown int
}

func newProgressBar(out io.Writer, what string, total int) *progressBar {
	file, ok := out.(*os.File)
	return &progressBar{out: out, what: what, total: total, terminal: ok && isatty.IsTerminal(file.Fd())}
}

func (b *progressBar) add(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.done = min(b.done+n, b.total)
	steps, layout := loggedSteps, "%s\n"
	if b.terminal {
		steps, layout = drawnSteps, "\r%s"
	}
	if (b.total >= minBarTotal || b.slow) && b.done*steps/b.total > b.shown {
		b.shown = b.done * steps / b.total
		bar := strings.Repeat("#", b.done*barWidth/b.total)
		fmt.Fprintf(b.out, layout, fmt.Sprintf("[%-*s] %s of %s files %s", barWidth, bar, words.Count(b.done), words.Count(b.total), b.what))
	}
}

func (b *progressBar) end() {
	if b.terminal && b.shown > 0 {
		fmt.Fprintln(b.out)
	}
}
