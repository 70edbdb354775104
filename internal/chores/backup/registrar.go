package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A backup that has run this long has failed, so a shard that is down cannot keep files held.
	maxRunning = time.Hour
	// A shard is told of the register again after this long, in case a takeover has made it forget.
	retellEvery    = 30 * time.Second
	maxReasonBytes = 1000
)

var errNewHistory = errors.New("its history may have changed while it was saved")

// A registrar is the task of shard 0 that tells the shards of the register, and completes a backup once each has settled its tag.
type registrar struct {
	*keeper
	// The last tags that were looked at, and the step that follows their register, if that is settled.
	seen    *wire.Backups
	settled *wire.BackupStep
	told    []told
	// When this replica first saw each running backup. No other machine's clock decides that one is late.
	running map[uint64]*progress
	tracked *wire.Backups
}

type told struct {
	step *wire.BackupStep
	at   time.Time
}

type progress struct {
	request uint64
	seenAt  time.Time
	parts   []*wire.TagLink
}

func (r *registrar) step(ctx context.Context, v view) error {
	if v.LastId == 0 {
		return nil
	}
	running := r.track(v)
	errs := make([]error, len(r.told))
	if errs[0] = r.settle(ctx, v); errs[0] == nil {
		if len(running) == 0 && !slices.ContainsFunc(r.told, r.behind) {
			return nil
		}
		_ = eachShard(r.env, uint32(len(r.told)), func(shard uint32) error {
			errs[shard] = r.tell(ctx, shard)
			return nil
		})
	}
	var trouble error
	for shard, err := range errs {
		// A shard's refusal says more than another's silence.
		if err != nil && (trouble == nil || !isRefusal(trouble) && isRefusal(err)) {
			trouble = fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	err := trouble
	for _, h := range running {
		err = errors.Join(err, r.finish(ctx, v, h, trouble))
	}
	return err
}

// track returns the running backups, and keeps a progress for just those.
func (r *registrar) track(v view) []*wire.BackupHold {
	if v.Backups == r.tracked && len(r.running) == 0 {
		return nil
	}
	r.tracked = v.Backups
	running, before := catalog.BackupsIn(v.Backups, wire.BackupState_BACKUP_STATE_RUNNING), r.running
	r.running = map[uint64]*progress{}
	for _, h := range running {
		if r.running[h.Id] = before[h.Id]; before[h.Id] == nil || before[h.Id].request != h.Request {
			r.running[h.Id] = &progress{h.Request, r.env.Now(), make([]*wire.TagLink, len(r.told))}
		}
	}
	return running
}

// settle makes sure that the register is one that no takeover can undo. Otherwise a shard could let go of the files
// of a backup that then came back.
func (r *registrar) settle(ctx context.Context, v view) error {
	if v.Backups == r.seen {
		return nil
	}
	if !proto.Equal(catalog.FollowStep(v.Backups), r.settled) {
		var tenure uint64
		err := r.shard.Read(ctx, func(c *catalog.Reader) {
			r.into(&v)(c)
			tenure = c.Chain().GetTenure()
		})
		if err != nil {
			return err
		}
		if same, err := settle(ctx, r, r.id, tenure); !same {
			return cmp.Or(err, errNewHistory)
		}
		r.settled = catalog.FollowStep(v.Backups)
	}
	r.seen = v.Backups
	return nil
}

func (r *registrar) behind(t told) bool { return t.step != r.settled || r.since(t.at) >= retellEvery }

// tell brings a shard up to date, and takes its parts of the running backups. It may run beside itself for other shards.
func (r *registrar) tell(ctx context.Context, shard uint32) error {
	lacksPart := false
	for _, p := range r.running {
		lacksPart = lacksPart || p.parts[shard] == nil
	}
	if !lacksPart && !r.behind(r.told[shard]) {
		return nil
	}
	// The first shard follows nobody, so it is only asked for its parts.
	if shard != r.id {
		outcome, err := r.Log(ctx, shard, commandOf(catalog.FollowStepOf(r.seen, shard)))
		if err = cmp.Or(err, r.disown(ctx, shard, outcome)); err != nil {
			return err
		}
	}
	if r.told[shard] = (told{r.settled, r.env.Now()}); !lacksPart {
		return nil
	}
	if err := chores.Settle(ctx, r, shard); err != nil {
		return err
	}
	// A tag that this has to take is settled in the next round.
	again := proto.CloneOf(r.settled)
	again.Again = true
	outcome, err := r.Log(ctx, shard, commandOf(again))
	for _, tag := range outcome.GetTags() {
		if p := r.running[tag.Id]; p != nil && p.request == tag.Request && tag.Settled {
			p.parts[shard] = &wire.TagLink{Link: tag.At.GetLink(), Number: tag.At.GetNumber(), Recovery: tag.Recovery, LacksFiles: tag.At.GetLacksFiles()}
		}
	}
	return err
}

// disown withdraws the complete backups among a shard's answer, since nothing holds their parts there. The answer counts
// only once it is settled: a shard that is stale, or has yet to be restored, will get their tags from the store.
func (r *registrar) disown(ctx context.Context, shard uint32, answer *wire.Outcome) (err error) {
	unheld := catalog.BackupsIn(&wire.Backups{Holds: answer.GetTags()}, wire.BackupState_BACKUP_STATE_COMPLETE)
	if len(unheld) == 0 {
		return nil
	}
	if same, err := settle(ctx, r, shard, answer.GetChain().GetTenure()); !same {
		return cmp.Or(err, errNewHistory)
	}
	for _, h := range unheld {
		_, logErr := Log(ctx, r, catalog.DisownStep(h))
		err = cmp.Or(err, logErr)
	}
	return err
}

// finish completes or fails a backup, if it is time to. One of an epoch never fails, since nothing could take that state again.
func (r *registrar) finish(ctx context.Context, v view, h *wire.BackupHold, trouble error) error {
	p := r.running[h.Id]
	switch {
	case h.OldLayout:
		return r.fail(ctx, h, errors.New("the cluster was upgraded before it was finished"))
	case !slices.Contains(p.parts, nil):
		return r.complete(ctx, v, h, p.parts)
	case h.Epoch:
	case isRefusal(trouble):
		return r.fail(ctx, h, trouble)
	case r.since(p.seenAt) > maxRunning:
		return r.fail(ctx, h, fmt.Errorf("it did not finish in %v: check that every shard has a leader that reaches the store", maxRunning))
	}
	return nil
}

// complete first looks for the parts, so that a backup which the store has lost takes the place of no other.
func (r *registrar) complete(ctx context.Context, v view, h *wire.BackupHold, parts []*wire.TagLink) error {
	in := Info{Chain: v.chain, Shards: uint32(len(parts)), parts: parts}
	vault, err := r.vault(v)
	if err == nil {
		err = vault.lookForLinks(ctx, []*Info{&in}, byListing)
	}
	if err != nil {
		return err
	}
	// A whole move may have passed while the parts were asked for.
	var now view
	if err := r.shard.Inspect(ctx, r.into(&now)); err != nil || !now.store.SameObjects(v.store) {
		return err
	}
	if !in.whole && !h.Epoch {
		return r.fail(ctx, h, errors.New("it went from the store just as it was finished"))
	}
	step := stepOn(IDOf(h), wire.BackupStep_KIND_COMPLETE)
	step.Parts = parts
	switch h, err = Log(ctx, r, step); {
	case h.GetState() != wire.BackupState_BACKUP_STATE_COMPLETE:
	case !in.whole:
		r.log.Warn("the store lacks part of the backup of a cold start or a takeover, so it is listed as missing", "backup", IDOf(h))
	case catalog.LacksFiles(h):
		r.log.Warn(`a new backup names files that were given up: see "tamp verify"`, "backup", IDOf(h))
	default:
		r.log.Info("made a backup", "backup", IDOf(h), "bytes", in.Bytes, "epoch", h.Epoch)
	}
	return err
}

func (r *registrar) fail(ctx context.Context, h *wire.BackupHold, cause error) error {
	step, reason := stepOn(IDOf(h), wire.BackupStep_KIND_FAIL), cause.Error()
	step.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "?")
	after, err := Log(ctx, r, step)
	if after.GetState() == wire.BackupState_BACKUP_STATE_FAILED {
		r.log.Warn("a backup failed", "backup", IDOf(h), "error", cause)
	}
	return err
}
