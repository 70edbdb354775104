package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type joinFlags struct {
	JoinWindows       *joinSteps `placeholder:"STEPS" help:"Join old windows into longer ones, which cannot be undone. 1d@2d,7d@30d makes days once they are 2 days old, and weeks at 30. \"off\" joins no more."`
	KeysDecideWindows bool       `commandLineOnly:"" help:"With --join-windows, for a newest-wins table that is not Parquet: you vouch that no key is in two windows of a partition."`
}

func (f joinFlags) setJoining(request *tampv1.AlterTableRequest) error {
	switch {
	case f.JoinWindows != nil:
		request.Joining = &tampv1.Joining{Steps: f.JoinWindows.steps, KeysDecideWindows: f.KeysDecideWindows}
	case f.KeysDecideWindows:
		return usagef("--keys-decide-windows goes with --join-windows")
	}
	return nil
}

// joinSteps is an argument such as 1d@2d,7d@30d, or off.
type joinSteps struct{ steps []*tampv1.JoinStep }

func (s *joinSteps) UnmarshalText(text []byte) error {
	if s.steps = nil; string(text) == "off" {
		return nil
	}
	for step := range strings.SplitSeq(string(text), ",") {
		var length, age windowLength
		lengthText, ageText, _ := strings.Cut(step, "@")
		if length.UnmarshalText([]byte(lengthText)) != nil || age.UnmarshalText([]byte(ageText)) != nil {
			return fmt.Errorf("%q is not a length and an age, such as 1d@2d, nor the word off", step)
		}
		s.steps = append(s.steps, &tampv1.JoinStep{Seconds: int64(length), AgeSeconds: int64(age)})
	}
	return rules.CheckJoining(&tampv1.Joining{Steps: s.steps})
}

func (s joinSteps) String() string {
	if len(s.steps) == 0 {
		return "off"
	}
	words := make([]string, len(s.steps))
	for i, step := range s.steps {
		words[i] = fmt.Sprintf("%v@%v", period(step.Seconds), period(step.AgeSeconds))
	}
	return strings.ReplaceAll(strings.Join(words, ","), "@0d", "@0")
}

func showJoining(g *grid, joining *tampv1.Joining) {
	g.row("join-windows", joinSteps{joining.GetSteps()})
	if joining.GetPaused() {
		g.row("joining", `PAUSED until "tamp resume --retention", since the table was recovered or copied`)
	}
	date := func(window int64) string { return time.Unix(window, 0).UTC().Format(time.RFC3339) }
	for _, j := range joining.GetJoined() {
		if j.Before > 0 {
			g.row("joined", fmt.Sprintf("to %v or more, before %s", period(j.Seconds), date(j.Before)))
		}
		if j.Target > 0 {
			g.row("joining", fmt.Sprintf("to %v, before %s; next is partition %q at %s",
				period(j.Seconds), date(j.Target), strings.TrimSuffix(j.NextPartition, "\x00"), date(j.NextWindow)))
		}
	}
}

// showWindow adds its length to a joined one.
func showWindow(run *tampv1.Run) string {
	if run.WindowSeconds == 0 {
		return strconv.FormatInt(run.Window, 10)
	}
	return fmt.Sprintf("%d+%v", run.Window, period(run.WindowSeconds))
}
