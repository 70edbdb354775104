package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/mattn/go-isatty"

	"github.com/quarrystone/tamp/internal/words"
	"github.com/quarrystone/tamp/tableops"
)

const (
	barWidth = 30
	// Off a terminal each step is a line, so there are few.
	loggedSteps, drawnSteps = 5, 1000
	// Less work than this is over before a bar could be read.
	minBarTotal = 1000
)

// A progressBar counts files.
type progressBar struct {
	out      io.Writer
	what     string
	total    int
	terminal bool
	// slow is for work of which even a little takes long.
	slow  bool
	shown int
}

func newProgressBar(out io.Writer, what string, total int) *progressBar {
	file, ok := out.(*os.File)
	return &progressBar{out: out, what: what, total: total, terminal: ok && isatty.IsTerminal(file.Fd())}
}

func (b *progressBar) show(done int) {
	steps, layout := loggedSteps, "%s\n"
	if b.terminal {
		steps, layout = drawnSteps, "\r%s"
	}
	if (b.total >= minBarTotal || b.slow) && done*steps/b.total > b.shown {
		b.shown = done * steps / b.total
		bar := strings.Repeat("#", done*barWidth/b.total)
		fmt.Fprintf(b.out, layout, fmt.Sprintf("[%-*s] %s of %s files %s", barWidth, bar, words.Count(done), words.Count(b.total), b.what))
	}
}

func (b *progressBar) end() {
	if b.terminal && b.shown > 0 {
		fmt.Fprintln(b.out)
	}
}

// progressBars draws a bar for each step of an operation, until end is called.
func progressBars(out io.Writer) (draw tableops.ProgressFunc, end func()) {
	bar := &progressBar{}
	return func(step tableops.Step, done, total int) {
		if bar.what != string(step) {
			bar.end()
			bar = newProgressBar(out, string(step), total)
			bar.slow = step == tableops.StepCopy
		}
		bar.show(done)
	}, func() { bar.end() }
}
