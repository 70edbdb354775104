package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FlushPart is one ingest's commit in a flush.
type FlushPart struct {
	Ingest *Ingest
	// Runs, Producer and Sequence are as for [Ingest.CommitSequence].
	Runs     []*tampv1.Run
	Producer string
	Sequence uint64
	// From and To may take the place of Sequence, as for [Ingest.CommitOffsets].
	From, To uint64

	// Flush sets these to what CommitSequence would have returned.
	Version uint64
	Err     error
}

// Flush commits many ingests in one call, as a writer does that has written a file for each of hundreds of tables.
// It is no transaction: each part has its own verdict, and one that fails holds up no other. Parts may be judged in any
// order, so a producer should have one part for each table. The error joins those of the parts.
// After [ErrUnknown], flush those parts again. [Client.AppendAll] also begins the ingests, and deals with what goes wrong.
//
// In tables with packs, it first uploads the small files of each shard together, and sets their paths in the runs.
func (c *Client) Flush(ctx context.Context, parts []FlushPart) error {
	for i := range parts {
		if parts[i].hasKept(c) {
			return c.flushKept(ctx, parts)
		}
	}
	return c.flushUploaded(ctx, parts)
}

func (c *Client) flushUploaded(ctx context.Context, parts []FlushPart) error {
	type slot struct {
		call
		session *session
		answer  *tampv1.Answer
	}
	slots, asked := make([]slot, len(parts)), map[*session][]*call{}
	var waiting atomic.Int64
	done := make(chan struct{})
	arrived := func() {
		if waiting.Add(-1) == 0 {
			close(done)
		}
	}
	var buffer []byte
	for i := range parts {
		p, s := &parts[i], &slots[i]
		p.Version, p.Err = 0, p.check(ctx, c)
		if p.Err != nil {
			continue
		}
		// The calls share a few large buffers.
		if cap(buffer) < flushPartBytes {
			buffer = make([]byte, 0, min(len(parts)-i, 128)*flushPartBytes)
		}
		s.encoded = buffer
		p.encode(&s.call)
		buffer = s.encoded[len(s.encoded):]
		s.answered = func(answer *tampv1.Answer) {
			s.answer = answer
			arrived()
		}
		s.session = p.Ingest.session()
		asked[s.session] = append(asked[s.session], &s.call)
		waiting.Add(1)
	}
	if len(asked) == 0 {
		return flushError(parts)
	}
	for session, calls := range asked {
		session.ask(calls...)
	}
	select {
	case <-done:
	case <-c.waits.done(ctx):
		for i := range parts {
			if s := &slots[i]; parts[i].Err == nil && s.session.cancel(&s.call, ignore) {
				parts[i].Err = s.session.cancelledError(&s.call, ctx.Err())
				arrived()
			}
		}
		<-done
	}
	for i := range parts {
		if p, s := &parts[i], &slots[i]; p.Err == nil {
			p.settle(&s.call, s.answer)
		}
	}
	return flushError(parts)
}

func (p *FlushPart) encode(c *call) {
	c.patient = true
	request := p.request()
	p.Ingest.complete(request)
	c.encodeCommit(request)
}

func (p *FlushPart) request() *tampv1.CommitRequest {
	return &tampv1.CommitRequest{Token: p.Ingest.GetToken(), Runs: p.Runs, Producer: p.Producer, Sequence: p.Sequence, Offsets: offsetsOf(p.From, p.To)}
}

// settle gives the part its outcome.
func (p *FlushPart) settle(c *call, answer *tampv1.Answer) {
	if p.Err = c.doubt(answer); p.Err == nil {
		p.Version, p.Err = p.Ingest.settle(answer)
	}
}

// flushPartBytes is a little more than a commit of one file usually takes.
const flushPartBytes = 320

func (p *FlushPart) check(ctx context.Context, c *Client) error {
	switch {
	case p.Ingest == nil || p.Ingest.client != c:
		return errors.New("the part has no ingest, or one that another client began")
	case ctx.Err() != nil:
		return unknownError(ctx.Err(), nil)
	}
	return p.Ingest.checkUploads(ctx, p.Runs)
}

func flushError(parts []FlushPart) error {
	var failures []error
	for i := range parts {
		if err := parts[i].Err; err != nil {
			failures = append(failures, fmt.Errorf("part %d: %w", i, err))
		}
	}
	return errors.Join(failures...)
}
