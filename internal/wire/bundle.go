package wire

import (
	"github.com/quarrystone/tamp/internal/core/prefetch"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Nearly all commands are results, and nearly all of those commit. So neither a result nor the word that it has committed
// is a message of its own. They are values, side by side in one Forward and one Report. journal/results-as-values.md has the figures.

// A Request is a command on its way to the log: a packed Result and its owner, or else a Command.
type Request struct {
	Result  string
	Owner   uint64
	Command *Command
}

// Request returns the command as a request.
func (x *Command) Request() Request {
	if result := x.GetResult(); result != "" {
		return Request{Result: result, Owner: x.Owner}
	}
	return Request{Command: x}
}

// Step returns the request as a step.
func (r Request) Step() Step {
	if r.Result != "" {
		return Step{Owner: r.Owner, Result: r.Result}
	}
	return r.Command.Step()
}

// Token returns the token that the request acts on, if it has one.
func (r Request) Token() (Token, bool) {
	if r.Result != "" {
		return TokenOfResult(r.Result), true
	}
	return r.Command.Token()
}

// Size is within a few bytes of what the request takes in an entry.
func (r Request) Size() int { return len(r.Result) + r.Command.SizeVT() }

// Prefetch fetches the start of a result, which another core has probably written.
func (r Request) Prefetch() { prefetch.String(r.Result[:min(len(r.Result), 256)]) }

// Add appends a request.
func (x *Forward) Add(id uint64, r Request) {
	if r.Owner != 0 {
		x.Owners = append(append(x.Owners, make([]uint64, len(x.Ids)-len(x.Owners))...), r.Owner)
	}
	x.Ids, x.Results = append(x.Ids, id), append(x.Results, r.Result)
	if r.Result == "" {
		x.Commands = append(x.Commands, r.Command)
	}
}

// Requests yields each request with its id, in order. It stops at an id that has none.
func (x *Forward) Requests(yield func(uint64, Request) bool) {
	const ahead = 8
	for _, result := range x.Results[:min(len(x.Results), ahead)] {
		Request{Result: result}.Prefetch()
	}
	commands := x.Commands
	for i, id := range x.Ids {
		Request{Result: orZero(x.Results, i+ahead)}.Prefetch()
		r := Request{Result: orZero(x.Results, i), Owner: orZero(x.Owners, i)}
		if r.Result == "" {
			if len(commands) == 0 {
				return
			}
			r, commands = commands[0].Request(), commands[1:]
		}
		if !yield(id, r) {
			return
		}
	}
}

func orZero[T any](s []T, i int) (v T) {
	if i < len(s) {
		return s[i]
	}
	return v
}

// A Reply is what became of a request. Without an Outcome, it says that this very request has committed its result.
type Reply struct {
	ID       uint64
	Outcome  *Outcome
	Version  uint64
	AskAgain bool
}

// Reply returns the outcome as a reply. It must not be nil, which would pass for a commit.
func (x *Outcome) Reply(id uint64) Reply {
	x.Id = id
	return Reply{ID: id, Outcome: x}
}

// Whole returns the reply as an outcome with its id.
func (r Reply) Whole() *Outcome {
	o := r.Outcome
	if o == nil {
		o = &Outcome{Verdict: &tampv1.Verdict{Kind: tampv1.VerdictKind_VERDICT_KIND_COMMITTED, Version: r.Version, AskAgain: r.AskAgain}}
	}
	o.Id = r.ID
	return o
}

// Add appends a reply, and returns roughly how many bytes that takes.
func (x *Report) Add(r Reply) (bytes int) {
	if r.Outcome != nil {
		x.Outcomes = append(x.Outcomes, r.Whole())
		return r.Outcome.RoughSize()
	}
	verdict := r.Version << 1
	if r.AskAgain {
		verdict++
	}
	x.Committed = append(x.Committed, r.ID, verdict)
	return 16
}

// Replies yields those of committed results, and then the others.
func (x *Report) Replies(yield func(Reply) bool) {
	for c := x.Committed; len(c) >= 2; c = c[2:] {
		if !yield(Reply{ID: c[0], Version: c[1] >> 1, AskAgain: c[1]&1 != 0}) {
			return
		}
	}
	for _, o := range x.Outcomes {
		if !yield(o.Reply(o.GetId())) {
			return
		}
	}
}
