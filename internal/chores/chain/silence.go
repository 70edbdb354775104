package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file lets a restore tell an idle shard from one that could not save its commits.
//
// Say that shard 3's last link is from 9:00, and that an operator asks for the state of 11:00. The shard may have been
// idle since 9:00. It may equally have had commits while the store was out of its reach. So an idle shard tells shard 0
// every few seconds that it has nothing to save, and shard 0, which writes links even when idle, records that as a
// lull. A shard's state is known beyond its last link only for as long as shard 0's links show a lull.

// checkIdle refuses a time after a shard's last link before a restore, if the shard may have had more to save by then.
func (f Folder) checkIdle(ctx context.Context, last *wire.LinkHeader, timeMs int64) error {
	return f.OfShard(catalog.ClusterShard).atEndOfLog(ctx, timeMs, func(s *search, g goal) error {
		first, _, err := s.load(ctx, g, nil)
		if err == nil && first.Reader().Chain().WholeUntil(last) < timeMs {
			return ErrOutOfReach
		}
		return err
	})
}

// checkTime refuses a time of which no shard of the chain has log.
func (f Folder) checkTime(ctx context.Context, shards uint32, timeMs int64) error {
	var lastMs int64
	for shard := range shards {
		untilMs, err := f.OfShard(shard).loggedUntil(ctx, timeMs)
		if err != nil || untilMs >= timeMs {
			return err
		}
		lastMs = max(lastMs, untilMs)
	}
	return fmt.Errorf("%w: the last before it is of %s", ErrOutOfReach, showTime(lastMs))
}

// loggedUntil returns the end of the shard's last stretch of log that begins no later than a time.
func (f Folder) loggedUntil(ctx context.Context, timeMs int64) (untilMs int64, err error) {
	err = f.atEndOfLog(ctx, timeMs, func(s *search, g goal) error {
		end, err := s.Header(ctx, g.end)
		untilMs = end.GetTimeMs()
		return err
	})
	if errors.Is(err, ErrOutOfReach) {
		return 0, nil
	}
	return untilMs, err
}

// atEndOfLog shows visit the goal that ends such a stretch.
func (f Folder) atEndOfLog(ctx context.Context, timeMs int64, visit func(*search, goal) error) error {
	return f.search(ctx, func(s *search) error {
		head, err := s.listedHead(ctx)
		if err != nil {
			return err
		}
		g, _, err := s.goalAt(ctx, head.Link.Name, timeMs)
		if err != nil {
			return err
		}
		return visit(s, g)
	})
}

// checkGap refuses a time between a link with no parent and the head before it, unless the shard was only idle then.
func (s *search) checkGap(ctx context.Context, before Name, link *wire.LinkHeader, timeMs int64) error {
	previous, err := s.Header(ctx, before)
	wasMoving := previous.GetSealedFor() != nil && link.GetMovedAfter() == string(before)
	if err != nil || previous.GetTimeMs() >= timeMs || wasMoving {
		return err
	}
	restored, err := s.restores(ctx, link)
	if err == nil && restored {
		err = s.checkTime(ctx, link.GetShards(), timeMs)
	}
	// The very end of a history stands for its heads.
	if err == nil && restored && !s.GivesUpCommits && !errors.Is(s.checkTime(ctx, link.GetShards(), timeMs+1), ErrOutOfReach) {
		err = s.checkIdle(ctx, previous, timeMs)
	}
	if err == nil && !restored || errors.Is(err, ErrOutOfReach) {
		return fmt.Errorf("%w: it has none between %s and %s, so ask for the first of those if nothing changed after it", ErrOutOfReach, showTime(previous.GetTimeMs()), showTime(link.GetTimeMs()))
	}
	return err
}

// restores reports whether a link with no parent is that of a restore from just the head before it. Any other skips some log.
func (s *search) restores(ctx context.Context, link *wire.LinkHeader) (bool, error) {
	after, _, err := s.load(ctx, goal{end: Name(link.GetName())}, nil)
	if err != nil || !after.Reader().Recovery().GetRestoring() || !after.Reader().Chain().Owns(link.GetPrevious()) {
		return false, err
	}
	first := after.Reader().Chain().GetEpoch().GetLink()
	before, _, err := s.load(ctx, goal{end: Name(link.GetPrevious())}, nil)
	return err == nil && before.Reader().Chain().Next() == first, err
}
