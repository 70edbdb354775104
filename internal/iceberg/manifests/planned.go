package manifests

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/freshname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// plannedName is that of the note of a staged table. It lies beside the staging folder, where engines cannot write. So the note
// proves for which table the files in that folder were staged.
const plannedName = "planned-table"

// WritePlanned stores the note of a table that an engine has staged in an edition's folder.
func (b Bucket) WritePlanned(ctx context.Context, edition *tampv1.Edition, table *tampv1.Table) error {
	note, err := table.MarshalVT()
	if err != nil {
		return err
	}
	// The note's name is fixed. So if its write is in doubt, the request fails, and a repeat gets another edition.
	return b.Put(freshname.Renaming(ctx), edition.GetFolder()+plannedName, bytes.NewReader(note), int64(len(note)))
}

// ReadPlanned returns the table that was staged with a location. It fails with ErrLost if there is none.
func (b Bucket) ReadPlanned(ctx context.Context, root, location string) (*tampv1.Table, error) {
	edition, inEdition := rules.ParseEditionPath(root, strings.TrimPrefix(location, b.Address("")))
	if !inEdition || strings.TrimSuffix(location, "/") != b.Address(edition.Folder(root)+StagingFolder) {
		return nil, ErrLost
	}
	note, err := b.Read(ctx, edition.Folder(root)+plannedName, 0)
	if err != nil {
		return nil, noteLoss(err)
	}
	table := &tampv1.Table{}
	if err := table.UnmarshalVT(note); err != nil || table.GetSpec().GetIceberg().GetCreation() == nil {
		return nil, ErrLost
	}
	return table, nil
}

// VersionOf returns the version of a table that a snapshot of its main branch shows. It fails with ErrLost if there is no such snapshot.
func (b Bucket) VersionOf(ctx context.Context, root string, table *tampv1.Table, snapshot int64) (uint64, error) {
	if snapshot <= 0 || IsTag(snapshot) {
		return 0, ErrLost
	}
	file, err := b.Read(ctx, listPath(root, table.GetIncarnation(), table, snapshot), 0)
	if err != nil {
		return 0, noteLoss(err)
	}
	_, header, err := decodeList(file)
	if err != nil {
		return 0, noteLoss(err)
	}
	sequence, err := strconv.ParseUint(header["sequence-number"], 10, 64)
	if err != nil || sequence == 0 {
		return 0, fmt.Errorf("%w: the list of snapshot %d has no sequence number", ErrLost, snapshot)
	}
	return sequence - 1, nil
}
