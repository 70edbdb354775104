package takeover

import (
	"bytes"
	"context"
	"io"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// An adopted state is logged in pieces of this size.
const pieceBytes = 512 << 10

// A pieceLogger logs the steps of one shard's takeover.
type pieceLogger struct {
	ctx      context.Context //nolint:containedctx // It lasts for one call.
	plan     *plan
	shard    *shardPlan
	takeover uint64
	logged   uint32
}

// logState logs each of a checkpoint's segments, and then the checkpoint.
func (l *pieceLogger) logState(checkpoint io.WriterTo) error {
	set := segment.SetOf(checkpoint)
	for _, info := range set.Segments() {
		data, err := set.ReadSegment(info.ID, nil)
		if err == nil {
			err = l.logPieces(data, info)
		}
		if err != nil {
			return err
		}
	}
	var rest bytes.Buffer
	if _, err := checkpoint.WriteTo(&rest); err != nil {
		return err
	}
	return l.logPieces(rest.Bytes(), segment.Info{})
}

// logPieces sends all at once. An election may disorder them, and they then go again one by one.
func (l *pieceLogger) logPieces(data []byte, of segment.Info) error {
	var commands []*wire.Command
	for len(data) > 0 {
		piece := &wire.AdoptedPiece{Index: l.logged, Data: data[:min(len(data), pieceBytes)]}
		if l.logged, data = l.logged+1, data[len(piece.Data):]; len(data) == 0 {
			piece.Segment, piece.Sum = uint64(of.ID), of.Sum
		}
		commands = append(commands, l.command(&wire.RecoveryStep{Step: &wire.RecoveryStep_Piece{Piece: piece}}))
	}
	if len(commands) > 1 {
		if _, err := l.plan.Cluster.Log(l.ctx, l.shard.shard, commands...); err == nil {
			return nil
		}
	}
	for _, command := range commands {
		if err := l.log(command.GetRecovery()); err != nil {
			return err
		}
	}
	return nil
}

func (l *pieceLogger) command(step *wire.RecoveryStep) *wire.Command {
	step = &wire.RecoveryStep{Tenure: l.shard.chain.GetTenure(), Takeover: l.takeover, Step: step.Step}
	return &wire.Command{Op: &wire.Command_Recovery{Recovery: step}}
}

// log outlasts an election, since all the pieces would otherwise have to be logged again.
func (l *pieceLogger) log(step *wire.RecoveryStep) error {
	for try := 1; ; try++ {
		outcome, err := l.plan.Cluster.Log(l.ctx, l.shard.shard, l.command(step))
		if err == nil || outcome.GetRefusal() != nil || try == stepTries || !l.plan.Env.Sleep(l.ctx, pollEvery) {
			return err
		}
	}
}
