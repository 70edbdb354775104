package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func committedAt(version uint64) *tampv1.Answer {
	return &tampv1.Answer{Verdict: &tampv1.Verdict{Kind: committed, Version: version}}
}

// A piped records the outcomes of a pipeline's commits, by the order in which they were started.
type piped struct {
	*client.Pipeline
	frames   []scripted.Frame
	versions []uint64
	errs     []error
	finished []int
}

func (p *piped) start(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
	i := len(p.frames)
	p.Start(client.FlushPart{Ingest: must(t, startBegin(t.Context(), c)), Producer: "p", Sequence: uint64(i + 1)}, func(version uint64, err error) {
		p.versions[i], p.errs[i], p.finished = version, err, append(p.finished, i)
	})
	p.frames, p.versions, p.errs = append(p.frames, cluster.Expect("commit")), append(p.versions, 0), append(p.errs, nil)
	if sent := p.frames[i].Calls[0].GetCommit(); sent.GetSequence() != uint64(i+1) || sent.GetToken().GetCounter() != uint64(102+i) {
		t.Fatalf("commit %d was sent as %v", i, sent)
	}
}

func TestAPipelineGivesEachCommitItsOwnVerdictAsItComes(t *testing.T) {
	withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		p := &piped{Pipeline: c.NewPipeline(t.Context())}
		for range 3 {
			p.start(t, cluster, c)
		}
		p.frames[1].Answer(committedAt(11))
		p.Wait(2)
		p.start(t, cluster, c) // It reuses the memory of the one that has ended.
		p.frames[3].Answer(committedAt(13))
		p.frames[0].Answer(committedAt(10))
		p.frames[2].Answer(scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_INVALID))
		p.Wait(0)
		if !slices.Equal(p.finished, []int{1, 3, 0, 2}) || !slices.Equal(p.versions, []uint64{10, 11, 0, 13}) ||
			!client.IsVerdict(p.errs[2], tampv1.VerdictKind_VERDICT_KIND_INVALID) || errors.Join(p.errs[0], p.errs[1], p.errs[3]) != nil {
			t.Errorf("they ended in the order %v, with versions %v and errors %v", p.finished, p.versions, p.errs)
		}
	})
}

func TestAPipelinesCommitMovesWithTheSession(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		p, got := c.NewPipeline(t.Context()), uint64(0)
		p.Start(client.FlushPart{Ingest: beginIngest(t, cluster, c)}, func(version uint64, _ error) { got = version })
		cluster.Expect("commit").Node.Kill()
		cluster.Expect("commit").Answer(committedAt(7))
		if p.Wait(0); got != 7 {
			t.Errorf("the version is %d", got)
		}
	})
}

func TestAPipelineEndsWithItsContextOrItsClient(t *testing.T) {
	for _, closes := range []bool{false, true} {
		withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			ctx, end := context.WithCancel(t.Context())
			defer end()
			p := &piped{Pipeline: c.NewPipeline(ctx)}
			p.start(t, cluster, c)
			p.start(t, cluster, c)
			unsent := must(t, startBegin(t.Context(), c))
			p.frames[0].Answer(committedAt(10))
			if time.Sleep(time.Millisecond); closes {
				_ = c.Close()
			} else {
				end()
			}
			p.Wait(0)
			var afterwards, withoutIngest error
			p.Start(client.FlushPart{Ingest: unsent}, func(_ uint64, err error) { afterwards = err })
			p.Start(client.FlushPart{}, func(_ uint64, err error) { withoutIngest = err })
			p.Wait(0)
			if p.versions[0] != 10 || !errors.Is(p.errs[1], client.ErrUnknown) || !errors.Is(afterwards, client.ErrUnknown) || withoutIngest == nil {
				t.Errorf("the versions are %v, and the errors %v, %v and %v", p.versions, p.errs, afterwards, withoutIngest)
			}
		})
	}
}
