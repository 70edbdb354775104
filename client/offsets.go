package client

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CommitOffsets is Commit for a writer that reads a log, such as one partition of a Kafka topic, and keeps no state of its own.
// The producer names the log. The runs have the table's rows from the records at offset from up to, but not including, offset to.
//
// The commit applies only if from is the offset that the table has stored for the producer, which is at first 0.
// The table then stores to. Otherwise nothing is added, and the error is one of these verdicts:
//
//   - A duplicate, if an earlier commit had these very offsets and rows. If it had these offsets and other rows, this one is invalid.
//   - "Sequence used", if the stored offset has reached to, and Tamp cannot compare the rows.
//   - A conflict with WrongOffset, in any other case. [Client.Sequence] gives the stored offset.
//
// Call [Ingest.SetReadFrom] first, or the commit is refused after a recovery or a restore.
func (in *Ingest) CommitOffsets(ctx context.Context, producer string, from, to uint64, runs ...*tampv1.Run) (version uint64, err error) {
	return in.commit(ctx, &tampv1.CommitRequest{Token: in.GetToken(), Runs: runs, Producer: producer, Offsets: &tampv1.Offsets{From: from, To: to}})
}

// SetReadFrom says that the ingest's commit has all of the table's rows from this offset on. A writer that started at a
// safe point gives that point. After a recovery or a restore, the table may lack rows from before it. If the offset is
// past the stored one, the verdict is then a conflict with ReadAgain: read the log again from the stored offset.
func (in *Ingest) SetReadFrom(offset uint64) { in.readFrom = &offset }

// TrustOffsets lets writers go on from their safe points after a recovery or a restore. Any records that the tables lack
// from before those points are given up. An empty producer means all. It needs an admin's credential.
func (c *Client) TrustOffsets(ctx context.Context, producer, prefix string) error {
	_, err := change(ctx, c, tampv1.TampClient.TrustOffsets, &tampv1.TrustOffsetsRequest{Producer: producer, Prefix: prefix})
	return err
}

// Offsets returns a producer's stored offset, or its last sequence, in each table whose name starts with prefix.
// A table that it has never committed to is left out, so the map gives 0 for that.
func (c *Client) Offsets(ctx context.Context, producer, prefix string) (map[string]uint64, error) {
	return c.listOffsets(ctx, &tampv1.ListOffsetsRequest{Producer: producer, Prefix: prefix})
}

// OffsetsInDoubt is Offsets for the tables that may lack records from before the producer's safe point, since a recovery or a restore.
// It includes those whose offset is 0. A table that gets no new record refuses no commit, so this is how a writer learns that it
// must read the log again for that one. It costs little while no table is in doubt.
func (c *Client) OffsetsInDoubt(ctx context.Context, producer, prefix string) (map[string]uint64, error) {
	return c.listOffsets(ctx, &tampv1.ListOffsetsRequest{Producer: producer, Prefix: prefix, OnlyInDoubt: true})
}

func (c *Client) listOffsets(ctx context.Context, req *tampv1.ListOffsetsRequest) (map[string]uint64, error) {
	var offsets map[string]uint64
	err := c.retry(ctx, func(ctx context.Context, n *node, heard func()) error {
		offsets = map[string]uint64{}
		err := receiveAll(ctx, n.ListOffsets, req, heard, func(part *tampv1.ListOffsetsResponse) error {
			for _, o := range part.GetOffsets() {
				if o.GetInDoubt() == req.OnlyInDoubt {
					offsets[o.GetTable()] = o.GetOffset()
				}
			}
			return nil
		})
		if status.Code(err) == codes.Unimplemented && !isOfProxy(err) {
			return finalError{conflict("%s knows no offsets: upgrade the coordinators", n.address)}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return offsets, nil
}

// offsetsOf is nil if neither end is set.
func offsetsOf(from, to uint64) *tampv1.Offsets {
	if from == 0 && to == 0 {
		return nil
	}
	return &tampv1.Offsets{From: from, To: to}
}
