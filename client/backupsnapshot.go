package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backup keeps its files only until it expires, so its snapshot pins the table too. A pin covers the files of every backup
// that the cluster still has when the pin is granted.
//
// But a backup can be read while its table's shard is down, and for longer than a pin may last. So the snapshot does not wait
// long for its pin, and takes a new one whenever it has none. It ends only if it then finds that the backup has gone.

const (
	backupPinWait  = 2 * time.Second
	backupPinRetry = 10 * time.Second
)

// A backupPin keeps the files of one table of one backup.
type backupPin struct {
	*Client
	// narrow lists next to no cells of it.
	narrow *tampv1.ListFilesRequest
	table  uint64
}

func (c *Client) snapshotOfBackup(ctx context.Context, request *tampv1.ListFilesRequest) (*Snapshot, error) {
	p := backupPin{Client: c, narrow: &tampv1.ListFilesRequest{
		Table: request.GetTable(), Backup: request.GetBackup(), Unfinished: request.GetUnfinished(), ReadsPacks: true, MinWindow: new(int64(math.MaxInt64)),
	}}
	found, err := c.List(ctx, p.narrow)
	if err != nil {
		return nil, err
	}
	// "latest" may soon be another one.
	request = proto.CloneOf(request)
	request.Backup, p.narrow.Backup, p.table = found.GetBackup(), found.GetBackup(), found.GetTable().GetId()
	pin := p.take(ctx)
	listing, err := c.List(ctx, request)
	if err != nil {
		if pin != nil {
			pin.handBack()
		}
		return nil, err
	}
	open, end := context.WithCancelCause(c.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		end(p.keep(open, pin))
	}()
	return snapshotOf(open, listing, func() { end(nil); <-ended }), nil
}

// take returns nil if the table's shard does not answer, or does not have the table.
func (p backupPin) take(ctx context.Context) *Lease {
	ctx, cancel := context.WithTimeout(ctx, backupPinWait)
	defer cancel()
	pin, request := &Lease{}, &tampv1.PinRequest{Table: p.narrow.GetTable(), Id: p.table}
	if p.acquire(ctx, &tampv1.Call{Request: &tampv1.Call_Pin{Pin: request}}, pin) != nil {
		return nil
	}
	return pin
}

// keep holds a pin, which may be nil, and the later ones, until ctx ends or the backup has gone.
func (p backupPin) keep(ctx context.Context, pin *Lease) (gone error) {
	for {
		var lost <-chan struct{}
		retry := time.After(backupPinRetry)
		if pin != nil {
			lost, retry = pin.Context().Done(), nil
		}
		select {
		case <-ctx.Done():
		case <-lost:
		case <-retry:
		}
		if pin != nil {
			pin.handBack()
		}
		if ctx.Err() != nil {
			return nil
		}
		pin = p.take(ctx)
		_, err := p.List(ctx, p.narrow)
		if _, refused := errors.AsType[*RefusedError](err); refused {
			gone = fmt.Errorf("%w, and its backup can no longer be listed: %w", ErrLeaseLost, err)
		}
		// A new pin counts only if the backup has outlasted its grant.
		if err != nil && pin != nil {
			pin.handBack()
			pin = nil
		}
		if gone != nil {
			return gone
		}
	}
}
