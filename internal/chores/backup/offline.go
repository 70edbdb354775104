package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// With no cluster, the register is changed by a takeover of shard 0 that logs nothing else: read, claim, read, write one
// link, and look. A cluster that was only stopped has then lost its store, and must take it over in turn.

const (
	// A cluster counts as stopped once shard 0 has missed two links, and this much more.
	silenceSlack = 2 * time.Second
	writer       = "a tamp command, with no cluster"
)

// ErrRunning means that a cluster is writing the chain.
var ErrRunning = errors.New("its cluster is running")

// ExportAlone keeps a backup from expiring, with no cluster.
func (v *Vault) ExportAlone(ctx context.Context, in Info) error {
	if in.Chain == 0 {
		// No catalog of this release has it yet. One that takes it over looks for this mark before it lets the backup expire.
		if err := v.markOld(ctx, in.ID, exportedName); err != nil {
			return err
		}
		var err error
		if in, err = v.FindComplete(ctx, in.ID); err != nil || in.Chain == 0 {
			return err
		}
	}
	if err := v.checkHeld(ctx, in); err != nil {
		return err
	}
	if err := v.amend(ctx, in.Chain, Keep(in.ID, Export(v.env.Now()))); err != nil {
		return err
	}
	_, err := v.FindComplete(ctx, in.ID)
	return err
}

// checkHeld is Lend's check, of the heads from which any cluster would go on.
func (v *Vault) checkHeld(ctx context.Context, in Info) error {
	for shard := uint32(catalog.BackupShard + 1); shard < in.Shards && !in.OldLayout; shard++ {
		c, _, err := v.folder(in.Chain, shard).LoadHead(ctx)
		if err != nil {
			return err
		}
		if c == nil || !slices.ContainsFunc(c.Reader().Backups().GetHolds(), func(h *wire.BackupHold) bool { return IDOf(h) == in.ID }) {
			return ErrNotHeld
		}
	}
	return nil
}

// DeleteAlone ends a backup, with no cluster. Its files go once a cluster has taken the chain over.
// The request's flags stand for all the uses that the caller saw.
func (v *Vault) DeleteAlone(ctx context.Context, in Info, req *tampv1.DeleteBackupRequest) error {
	if in.Chain != 0 {
		step := Delete(in.ID, req)
		if catalog.WhyKept(in.Uses, req) == "" {
			step.Uses = &tampv1.BackupUses{Exports: in.Uses.GetExports(), Clones: in.Uses.GetClones()}
		}
		return v.amend(ctx, in.Chain, step)
	}
	if why := catalog.WhyKept(in.Uses, req); why != "" {
		return errors.New("the backup " + why)
	}
	// A damaged backup cannot say how to encrypt the record of its deletion, and may still be deleted.
	if saved, err := v.Load(ctx, in, catalog.BackupShard); err == nil {
		if err := v.EncryptAs(saved.Reader().Settings()); err != nil {
			return err
		}
	}
	// An upgrade takes a backup that is merely absent for one that is missing.
	if err := v.markOld(ctx, in.ID, deletedName); err != nil {
		return err
	}
	return v.removeOld(ctx, in.ID, func() error { return nil })
}

// amend returns once a step is in a settled link of a chain's first shard.
func (v *Vault) amend(ctx context.Context, id uint64, step *wire.BackupStep) error {
	f := v.folder(id, catalog.BackupShard)
	c, head, err := f.LoadHead(ctx)
	if err == nil {
		err = checkHead(ctx, f, head)
	}
	if err == nil {
		err = v.EncryptAs(c.Reader().Settings())
	}
	if err != nil {
		return err
	}
	f = v.folder(id, catalog.BackupShard)
	claim := chain.Claim(max(head.Last.Turn(), chain.Name(c.Reader().Chain().LastNamed()).Turn())+1, v.env.Uint64())
	// A step that is refused disturbs nobody.
	entry, err := entryOf(c, head.Link.Name, claim.Next(), step)
	if err == nil {
		err = v.awaitSilence(ctx, f, head)
	}
	if err == nil {
		err = f.PutClaim(ctx, claim)
	}
	if err == nil {
		err = stillHead(ctx, f, head, claim)
	}
	if err != nil {
		return err
	}
	now, err := v.Now(ctx)
	if err != nil {
		return err
	}
	header := &wire.LinkHeader{TimeMs: now.UnixMilli(), AgeMs: c.Reader().AgeMs(), Shards: head.Link.Header.GetShards(), Writer: writer}
	link, err := f.PutLink(ctx, claim.Next(), head.Link, header, [][]byte{entry})
	if err == nil {
		_, err = f.Look(ctx, head.Path.Then(link), link.Name)
	}
	if errors.Is(err, chain.ErrOvertaken) {
		return ErrRunning
	}
	return err
}

// checkHead refuses a chain that has gone on, be it in another store or in links that cannot be read.
func checkHead(ctx context.Context, f chain.Folder, head *chain.Head) error {
	if err := checkLast(ctx, f, head); err != nil {
		return err
	}
	if i := slices.IndexFunc(head.Faults, func(f *chain.Fault) bool { return !errors.Is(f, chain.ErrStray) }); i >= 0 {
		return fmt.Errorf("the chain may have gone on from where it can be read, so restore the cluster first: %w", head.Faults[i])
	}
	if head.Link.Name == "" {
		return errors.New("the store has no whole link of the first shard")
	}
	return nil
}

// entryOf applies, to the state of the head, the entry of a link that has only a step.
func entryOf(c *catalog.Catalog, head, name chain.Name, step *wire.BackupStep) ([]byte, error) {
	ofChain := func(s *wire.ChainStep) *wire.Command {
		s.Tenure = c.Reader().Chain().GetTenure()
		return &wire.Command{Op: &wire.Command_Chain{Chain: s}}
	}
	entry := &wire.Entry{TimeMs: c.Reader().TimeMs(), AgeMs: c.Reader().AgeMs(), Commands: []*wire.Command{
		// Whoever has this entry has the head too.
		ofChain(&wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: string(head), Count: c.Reader().Chain().GetNamed()}}}),
		commandOf(step),
		ofChain(&wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: string(name), Parent: string(head), Head: string(head)}}}),
	}}
	data := wire.EncodeEntry(entry)
	for _, outcome := range c.Apply(entry) {
		if refusal := outcome.GetRefusal(); refusal != nil {
			return nil, errors.New(refusal.GetReason())
		}
	}
	if c.Reader().Chain().LastNamed() != string(name) {
		return nil, errors.New("the state of the head takes no link")
	}
	return data, nil
}

// awaitSilence is a hint against taking the chain of a running cluster. Nothing that is promised rests on it.
func (v *Vault) awaitSilence(ctx context.Context, f chain.Folder, head *chain.Head) error {
	now, err := v.Now(ctx)
	if err != nil {
		return err
	}
	silence := 2*time.Duration(head.Link.Header.GetBeatMs())*time.Millisecond + silenceSlack
	left := min(silence, silence-now.Sub(time.UnixMilli(head.Link.Header.GetTimeMs())))
	if head.Link.Header.GetWriter() == writer {
		left = 0
	}
	for ; ; left -= time.Second {
		if err := stillHead(ctx, f, head, head.Last); err != nil || left <= 0 {
			return err
		}
		if !v.env.Sleep(ctx, min(left, time.Second)) {
			return ctx.Err()
		}
	}
}

// stillHead fails unless the head is as it was, and nothing comes after last.
func stillHead(ctx context.Context, f chain.Folder, was *chain.Head, last chain.Name) error {
	now, err := f.Head(ctx)
	if err == nil && (now.Last != last || now.Link.Name > was.Link.Name) {
		return ErrRunning
	}
	if err == nil && !slices.Equal(now.Link.Hash, was.Link.Hash) {
		return fmt.Errorf("%w: %s", chain.ErrBroken, was.Link.Name)
	}
	return err
}
