package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A writer's own S3 client may send an upload twice under one name. Say that its first PUT of a7-0.sst times out, the second succeeds,
// and the writer commits. The first may land after any check, and on erasure-coded MinIO it can leave the object unreadable.
//
// So unless the store replaces objects atomically, or the commit says that its files were written once, the node has the store copy
// each file to a name that nobody else writes, and commits the copies. The collector sweeps the originals as orphans.
// The result keeps the fingerprint of the one that the writer sent, so a resend, with other copies, still hears that it has committed.

const (
	// A node makes so many copies at once, and so many of them for one commit.
	copiesAtOnce, copiesOfOneCommit = 256, 16
	// Copying goes on for this long, even if the writer has stopped waiting. The copies then wait for a resend.
	copyingLimit, copiesWait = 30 * time.Minute, time.Minute
	// On a node that has yet to hear from the store, the first commits wait this long to learn what it is.
	firstProbeLimit = time.Second
	copyRetryMs     = 1000
)

var copySlots = semaphore.NewWeighted(copiesAtOnce)

// ownCopies is a node's state for such copies.
type ownCopies struct {
	latest atomic.Pointer[copyTarget]
	// underWay has a *copying for each packed result.
	underWay sync.Map
}

// A copyTarget is the cluster's store, as some settings have it.
type copyTarget struct {
	settings *tampv1.Settings
	store    *s3store.Store
	probe    sync.Once
	probed   atomic.Bool
}

type copying struct {
	done   chan struct{}
	copies *tampv1.CommitRequest
	err    error
}

// storeForCopies returns nil if no commit needs copies. It never waits.
func (s *Service) storeForCopies() *copyTarget {
	settings, t := cmp.Or(s.node.Settings(), s.watch.settings.Load()), s.copies.latest.Load()
	if settings.GetStore().GetEndpoint() == "" {
		return nil
	}
	if t == nil || t.settings != settings {
		store, err := s.OpenStore(settings.GetStore())
		if err != nil {
			return nil
		}
		t = &copyTarget{settings: settings, store: store}
		s.copies.latest.Store(t)
	}
	if isAtomic, known := t.store.ReplacesAtomically(); isAtomic || !known && t.probed.Load() {
		return nil
	}
	return t
}

// mayNotBeAtomic is false if the node has never reached the store. It could make no copy then, and the store is most often atomic.
func (t *copyTarget) mayNotBeAtomic(ctx context.Context) bool {
	if _, known := t.store.ReplacesAtomically(); !known {
		t.probe.Do(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), firstProbeLimit)
			defer cancel()
			_, _ = t.store.List(ctx, chain.Prefix(t.settings.GetRoot())+"-", "") // Only the answer's headers matter.
			t.probed.Store(true)
		})
	}
	isAtomic, known := t.store.ReplacesAtomically()
	return known && !isAtomic
}

// needsCopies leaves out jobs and rebuilds, whose programs make such copies themselves. The receiver and the commit may be nil.
func (t *copyTarget) needsCopies(ctx context.Context, commit *tampv1.CommitRequest) bool {
	if t == nil || commit == nil || commit.WrittenOnce || commit.InputsHash != 0 && commit.Producer == "" || commit.Rebuild != tampv1.Rebuild_REBUILD_UNSPECIFIED {
		return false
	}
	return len(filesToCopy(commit)) > 0 && !slices.Contains(metadata.ValueFromIncomingContext(ctx, tampv1.WrittenOnceHeader), "true")
}

// filesToCopy leaves out those in packs, which only Tamp's own clients write.
func filesToCopy(commit *tampv1.CommitRequest) (files []*tampv1.File) {
	for _, run := range commit.GetRuns() {
		for _, f := range run.GetFiles() {
			if !packname.IsPacked(f.GetPath()) {
				files = append(files, f)
			}
		}
	}
	return files
}

// withCopies takes a commit and its checked call. It returns the call to submit in its place, or else the writer's answer.
func (s *Service) withCopies(ctx context.Context, t *copyTarget, call door.Call, commit *tampv1.CommitRequest) (door.Call, *tampv1.Answer) {
	var sent wire.Result
	if sent.Unpack(call.Result); sent.Runs == "" || sent.Root != t.settings.GetRoot() {
		return call, nil // The shard refuses its paths.
	}
	if !t.mayNotBeAtomic(ctx) {
		return call, nil
	}
	// This shows that the lease is open, and the caller's. A closed one commits nothing, and its originals may have been swept.
	answer := s.askAboutLease(ctx, call.Shard, &wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: commit.Token}}})
	if answer.Refusal != nil {
		return call, answer
	} else if answer.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
		return call, nil
	}
	copies, err := s.copies.await(ctx, t.store, call.Result, commit)
	lost, isLost := errors.AsType[lostUploadError](err)
	if isLost || errors.Is(err, fs.ErrPermission) {
		// An earlier try may have made its copies in time, and be on its way. It cannot commit once the lease has ended.
		answer := s.askAboutLease(ctx, call.Shard, &wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: commit.Token}}})
		switch ended := answer.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_LATE; {
		case ended && isLost:
			answer.Verdict.Reason = lost.Error() + ", so the lease has ended: begin another ingest, and upload the files again"
		case ended:
			answer = copyDenied(err)
		case answer.Refusal == nil:
			answer = nil
		}
		return call, answer
	} else if err != nil {
		return call, askAgain("the commit does not say that its files were written once, and they could not be copied: " + err.Error())
	}
	var result wire.Result
	result.Unpack(rules.ResultOf(copies))
	result.Fingerprint = sent.Fingerprint
	call.Result = string(wire.AppendResult(nil, &result)) + result.Runs
	return call, nil
}

func (s *Service) askAboutLease(ctx context.Context, shard uint32, cmd *wire.Command) *tampv1.Answer {
	outcomes, err := s.exchange(ctx, ownerOf(ctx), []door.Call{{Shard: shard, Command: cmd}})
	if err != nil {
		return askAgain(status.Convert(err).Message())
	}
	return door.AnswerOf(outcomes[0], new(catalog.InputEncoder))
}

func askAgain(reason string) *tampv1.Answer {
	return &tampv1.Answer{Refusal: wire.Throttle(copyRetryMs, "%s", strings.ToValidUTF8(reason, "?")).Refusal}
}

// copyDenied is final, since only an operator can mend the permission.
func copyDenied(err error) *tampv1.Answer {
	return &tampv1.Answer{Refusal: wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED,
		"nothing was committed. The commit does not say that its files were written once, so in this store the coordinator must copy them, "+
			"but its keys may not: %s. Allow the coordinators PutObject under the whole root, or upgrade this client", strings.ToValidUTF8(err.Error(), "?")).Refusal}
}

// await returns a commit with the paths of its files' copies. A resend joins the copying that its first try began, since
// a large file may take longer than a client waits for one answer.
func (o *ownCopies) await(ctx context.Context, store *s3store.Store, result string, commit *tampv1.CommitRequest) (*tampv1.CommitRequest, error) {
	entry, begun := o.underWay.LoadOrStore(result, &copying{done: make(chan struct{}), copies: proto.CloneOf(commit)})
	c := entry.(*copying)
	if !begun {
		go func() {
			c.err = o.copyFiles(context.WithoutCancel(ctx), store, filesToCopy(c.copies))
			close(c.done)
		}()
	}
	select {
	case <-c.done:
		o.underWay.CompareAndDelete(result, c)
		return c.copies, c.err
	case <-ctx.Done():
		go func() {
			<-c.done
			time.AfterFunc(copiesWait, func() { o.underWay.CompareAndDelete(result, c) })
		}()
		return nil, ctx.Err()
	}
}

// A lostUploadError names a file that the store lacks, or has with another size.
type lostUploadError struct{ error }

// copyFiles changes the files' paths.
func (o *ownCopies) copyFiles(ctx context.Context, store *s3store.Store, files []*tampv1.File) error {
	ctx, cancel := context.WithTimeout(ctx, copyingLimit)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesOfOneCommit)
	for _, f := range files {
		group.Go(func() error {
			if err := copySlots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer copySlots.Release(1)
			path, err := store.CopyFresh(ctx, f.Path, freshname.Other(f.Path), int64(f.Bytes))
			if err == nil {
				f.Path = path
				return nil
			}
			switch size, statErr := store.Stat(ctx, f.Path); {
			case errors.Is(statErr, fs.ErrNotExist):
				return lostUploadError{fmt.Errorf("the store does not have %q", f.Path)}
			case statErr == nil && uint64(size) != f.Bytes:
				return lostUploadError{fmt.Errorf("%q has %d bytes in the store, not %d", f.Path, size, f.Bytes)}
			}
			return err
		})
	}
	return group.Wait()
}
